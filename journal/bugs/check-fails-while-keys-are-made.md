# `succession check` failed while clients made keys

**Found by** a model tester, on real processes.

At five keys a second, 10 of 14 checks blamed damaged files.

**Cause.** The backup had to have all that the party held after the export.

**Fix.** The check notes what the party holds before it exports.

**Cost.** None.

**Test.** `TestTheRetirementCheckDoesNotMissKeysThatAreMadeMeanwhile` in `test/e2e`.

State: fixed
