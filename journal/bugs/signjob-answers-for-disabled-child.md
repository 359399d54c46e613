# `SignJob` gave a finished job's signature after its child key was disabled

**Found by** a model tester.

A worker that had crashed before its broadcast would have paid from a disabled account.

**Cause.** `SignJob` dropped the parties' `denied`, and worked the policy out again from the parent's description and its freezes. That also left out a client that may still read the group, but no longer use it.

**Fix.** It [asks the parties](../may-this-client-sign.md) whether this client may sign with this key and path, as a gateway does.

**Cost.** A finished job needs a coordinator that has the new call.

**Test.** `TestWhatIsRevokedGetsNoFinishedSignJob` in `test/access`.

State: fixed
