# At a second refresh, `succession finish` passed over a stale `--destroy` path

**Found by** a model tester, on real processes. The retired secret survived, with exit 0. No release had it.

**Cause.** `destroyed.txt` excused the paths that it listed, whichever succession had written it.

**Fix.** It begins with the successor's ID, and another's counts for nothing.

**Test.** `before_destroying` in `test/succession.sh`.

State: fixed
