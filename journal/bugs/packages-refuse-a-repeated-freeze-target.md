# One repeated target stopped the packages' freeze part way

**Found by** a model tester.

Of 1,200 paths, 700 went on signing, and the error named the wrong row.

**Cause.** A gateway refuses a call that lists a target twice, and the packages sent the list as it was.

**Fix.** `freeze`, `thaw` and `frozen` drop repeats after normalizing. `frozen` answers in the caller's order.

**Cost.** None.

**Test.** The row "a target may be listed twice" in `test/interop/calls_test.go`.

State: fixed
