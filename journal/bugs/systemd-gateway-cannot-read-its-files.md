# The steps for systemd gave a gateway no access to its client's secret or tokens

**Found by** a model tester, by reading.

**How it showed.** The unit runs as a user of its own, which was given only the coordinator's secret and TLS key. A client's secret has mode 600.

**Cause.** The steps were written for a shared coordinator.

**Fix.** They now install a gateway's secrets, tokens and database password for that user, and say to replace them in the same way.

**Cost.** None.

**Test.** `TestTheStepsForSystemdGiveAGatewayItsFiles` in `test/manual` reads the steps. No gateway was run under systemd.

State: fixed
