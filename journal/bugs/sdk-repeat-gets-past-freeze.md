# After a timeout and a freeze, the Go SDK's next `Sign` returned the frozen key's signature

**Found by** a model tester (the core).

A call took a signature, and ended with `ErrRetry` before that was stored. The key was frozen, and a repeat five seconds later returned the signature.

**Cause.** The repeat became a hand-over, which the parties rightly store for a frozen key too.

**Fix.** Once such a hand-over has succeeded, the SDK sends the request as a plain repeat, and returns that answer.

**Cost.** One more round trip for such a repeat.

**Test.** `TestARepeatThatHandsASignatureOverStillAsksToSign` in `client`.

State: fixed
