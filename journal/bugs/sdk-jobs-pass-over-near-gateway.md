# While the first gateway had no database, the Go SDK's jobs stayed at a far one

**Found by** a model tester.

After one restart of the second gateway, 300 of 300 jobs were late. No release had it.

**Cause.** The job that looks for a better gateway every 5 s always went to the first.

**Fix.** It takes those that rank before the favourite in turn, as the packages do.

**Cost.** The return takes 5 s more for each failed gateway before the sound one.

**Test.** "calls return to the second gateway while the first still fails" in `packages/routes.json`.

State: fixed
