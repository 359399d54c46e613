# After a crash, one PostgreSQL with two addresses was briefly called restored

**Found by** a model tester.

**Cause.** A server that had recovered, at an address where it had not been reached before, was taken for a copy.

**Fix.** Gateways look only at marks. `sqlstore` has none, and still doubts such a server, as the manual says.

**Test.** `TestADatabaseThatHasLostNothingGoesOnByItself` in `test/interop`, which also has a switchover and a restored dump that lost nothing.

State: fixed
