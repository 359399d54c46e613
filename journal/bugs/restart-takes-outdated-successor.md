# A restart made a coordinator take the outdated successor that it had refused

**Found by** a model tester, on real processes.

`manifest merge` had replaced its file, and after the restart every freeze got `retry`.

**Cause.** Only a running coordinator compared a successor with the revision that it had.

**Fix.** `manifest merge`, and all that installs a manifest, refuses a successor that undoes the file in place. A file that is copied in by hand is still taken at a start, which could only refuse to serve at all; `doctor` fails until then.

**Cost.** None.

**Test.** `TestASuccessorUndoesNoChangeToTheOldEpoch` in `test/e2e`.

State: fixed
