# One old disk hides a returned key

**Found by** a model tester.

**Steps.** 1. Parties 1–3 crash during a create, after storing the run and before its certificate.
2. Parties 4–7 finish it. The key is returned, and signs.
3. Parties 5–7 go down, 1–3 return, and the coordinator restarts. Party 4 alone starts on an older disk.

**Result.** Signing and reading by ID give `unknown_key`; the listing and the search by label omit it: 40 of 40 calls. Parties 1–3 have that very key in `keys/pending`.

**Cause.** A party with a lock is `Certain` once three peers list no certificate (internal/keys/catchup/assure.go), so one forgetful peer decides. `describe` (internal/keys/queries.go) ignores locks. The fix in journal/bugs/lock-passes-for-every-key.md (catchup/whole.go) guards only empty disks.

**Test.** `one-old-disk-hides-new-key.mjs`, for `test/open/run`.

State: open
