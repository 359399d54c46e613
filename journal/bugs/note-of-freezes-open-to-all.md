# A coordinator's copy of the freezes could be read by every user of its host

**Found by** a model tester.

It had mode 0644 under any umask, with groups, keys and paths in the clear.

**Cause.** Every format that was no secret got 0644, as a manifest needs.

**Fix.** A format's files are private unless it says that they are passed around. A reading of every place that makes a file found three more: the note of keys, the summaries of `audit verify --resume`, which took the umask, and an export's folder, which any user could write under umask 0. The linter now refuses `os.Create`.

**Cost.** A command that reads a coordinator's notes must run as its user, or as root.

**Test.** `TestOnlyFilesThatArePassedAroundAreOpenToOthers` in `test/e2e`.

State: fixed
