# Another gateway's new jobs took a restored file past a note

**Found by** a model tester, which was trying to break [the gateways' notes](restored-job-store-signs-again.md).

A signed job got another signature, and a `never_signed` one got a signature.

**Cause.** The file had one count for all gateways.

**Fix.** It also keeps the count that each gateway last saw, and a note is compared with that.

**Cost.** One more small record in each transaction that follows a change.

**Test.** `TestAnotherGatewaysJobsTakeNoFilePastANote` in `test/interop`.

State: fixed
