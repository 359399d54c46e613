# A thaw of a `tr` path succeeds, and does nothing

**Found by** a model tester, on real processes.

`0/5` was frozen. A thaw of `0/5/tr` said "1 thawed", and that path was still denied.

**Cause.** Only freezes were checked for an ending, and a thaw of a target that was never frozen is a repeat of nothing.

**Fix.** A thaw refuses the ending too, unless it names a freeze of that very path. `keys thaw --path` says when a freeze above still stops the path, on either curve.

**Cost.** That command asks once more.

**Test.** The test of freezes in `test/e2e/bitcoin_test.go`.

State: fixed
