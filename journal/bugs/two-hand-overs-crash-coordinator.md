# Two hand-overs in one batch crashed a coordinator

**Found by** a model tester, with release 0.7.0's SDK under load, before [votes](../votes-callers.md) were released.

**Cause.** A hand-over's caller was a struct with a slice in it. The histogram of latencies compares the callers of neighbouring calls, and Go panics on such a comparison. The door's own tests have no histogram, and the test on real processes sent one hand-over at a time.

**Fix.** That caller is a pointer, as all others are.

**Test.** Hand-overs have gone, and their test with them. `TestACallWithATryIsRefused` in `internal/node/apiserver` shows that such callers are refused.

State: fixed
