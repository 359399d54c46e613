# An old party that copied signatures began the wait to retire again

**Found by** a model tester, on real processes.

`succession check` said that it had last signed at its start.

**Cause.** Nearly any file under `results/` counted as a signature.

**Fix.** Only the party's own logs count.

**Cost.** None.

**Test.** `TestCopyingSignaturesIsNotSigning` in `internal/ops/retire`.

State: fixed
