# A cancelled `AsyncClient.thaw` ended a later freeze

**Found by** a model tester.

A thaw timed out under `wait_for`. The key was frozen again, and signed once the gateway was back in reach.

**Cause.** Cancelling ended only the wait. The thread went on trying, read the new freeze's mark, and thawed that.

**Fix.** Each call has a [span](../one-span-for-a-call.md), which a cancellation ends. No try or step begins after it. A repeat of a shared batch leaves out the callers that have gone.

**Cost.** None.

**Test.** The row "a thaw that was given up ends no later freeze" in `test/interop/calls_test.go`.

State: fixed
