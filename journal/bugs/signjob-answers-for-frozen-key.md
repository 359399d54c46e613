# `SignJob` gave a finished job's signature after its key was frozen

**Found by** a model tester (clients).

A worker that had crashed before its broadcast would have paid from a frozen account. [The same fault](frozen-key-answers-repeated-job.md) had been fixed only for gateways.

**Cause.** A finished job's outcome came from the store, and the parties were asked nothing.

**Fix.** Unless the parties have just answered its own request to sign, `SignJob` asks whether the key or path is frozen.

**Cost.** Repeating a finished job takes [up to four more calls](repeated-signjobs-make-calls-late.md), and gets `ErrRetry` while the cluster is down, or `ErrDenied` once the client is revoked. `CancelJob` still gives its signature then, so the test of [that](stored-job-needs-stamp.md) now cancels.

**Test.** `TestAFinishedJobGivesItsSignatureOnlyWhileItsClientMaySign` in `client`.

State: fixed
