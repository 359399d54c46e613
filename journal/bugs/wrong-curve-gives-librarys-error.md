# With the wrong curve, the packages threw a library's own error

**Found by** a model tester.

For half of all keys, `signBatch` threw `RangeError` or `RuntimeError`, and lost all its results.

**Cause.** Checking a signature derived the child, and did not expect a parent that is no point.

**Fix.** That job gets `BadReply`, which names the curve and the setting.

**Cost.** None.

**Test.** The row "the wrong curve is named" in `test/interop/calls_test.go`.

State: fixed
