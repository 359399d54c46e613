# Changing a gateway's client or default group denied calls with a valid token

**Found by** a model tester. Over six such changes, 113 of the Go SDK's 6,186 calls ended with `denied`, though the token stayed in its file.

**Cause.** A token whose settings changed was treated as removed, so its open streams ended as unauthenticated. The SDK takes that as final.

**Fix.** They end with `retry`, and so does a call that was still arriving.

**Cost.** None.

**Test.** `TestAStreamIsToldToRetryWhenItsTokenGetsOtherSettings` in `internal/node/apiserver`.

State: fixed
