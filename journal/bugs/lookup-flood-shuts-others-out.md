# One client's lookups stopped all signing at a coordinator

**Found by** a model tester (overload).

Clients take turns only at the door, and lookups took no room, so they never waited there. Every open question counts against the window. Under a flood, lookups therefore get `retry` sooner.

Test: `TestAFloodOfLookupsWaitsAtTheDoor` in `internal/testing/sim`.

State: fixed
