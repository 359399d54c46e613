# After the database's password changed, jobs stopped at its next restart

**Found by** a model tester.

Every job got `retry` until the gateway was restarted, and `doctor` said ok.

**Cause.** The address was parsed once, and that is when the library reads the `passfile` and the certificates.

**Fix.** Each new connection parses it anew.

**Cost.** None.

**Test.** `TestEachConnectionReadsThePasswordAnew` in `test/interop`. No test renews a certificate.

State: fixed
