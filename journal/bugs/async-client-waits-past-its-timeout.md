# In an outage, `AsyncClient` calls waited many times their timeout

**Found by** a model tester.

With a timeout of 3 s, the last of 1,500 lookups waited 24 s.

**Cause.** A call's time began only once it had one of 256 threads.

**Fix.** Its [span](../one-span-for-a-call.md) begins when it is awaited, and bounds the wait for a thread. Freezes have threads of their own.

**Cost.** None.

**Test.** The row "calls end at their timeout, however many" in `test/interop/calls_test.go`.

State: fixed
