# When the database's first host lost power, gateways never reached the promoted standby

**Found by** a model tester.

With `host=A,B` and A silent, every job got `retry`.

**Cause.** The library tries hosts in order, and A took all of a transaction's five seconds, every time. Without `target_session_attrs`, a gateway likewise stayed at an A that had come back as a standby.

**Fix.** Each address first gets two seconds. Those that have failed are passed over until the others fail too. A standby counts as a failure.

**Cost.** One more query for each new connection.

**Test.** `TestAGatewayPassesOverSilentHostsAndStandbys` in `test/interop`.

State: fixed
