# A restored PostgreSQL that first ran with `fsync` off was taken past the gateway's note

**Found by** a model tester, which was trying to break [the gateways' notes](restored-job-store-signs-again.md).

A signed job got another signature, and a `never_signed` one got a signature.

**Cause.** The guard left the refusal to the check of settings, which comes after the commit. Each refused transaction raised the count.

**Fix.** A store that is short of the note is refused first, whatever its settings.

**Cost.** None.

**Test.** `TestRefusedTransactionsTakeNoStorePastANote` in `test/interop`.

State: fixed
