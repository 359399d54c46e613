# After its round trip grew, a quiet SDK client left every coordinator just before the answer came

**Found by** a model tester (clients).

With two coordinators listed and the round trip grown from 10 to 100 ms, 42 of 42 calls were late or failed. The SDK learned the round trip only from pings, which a client that keeps calling never sends. So each try was abandoned as silent, and the call went to and fro.

The SDK also learns from the wait for an idle connection's first batch. It takes two long waits in a row, so that one freeze does not pass for distance. A call that comes back to a coordinator which it had left also stays 300 ms longer for each such return.

Test: `TestAQuietCallerLearnsThatItsRouteHasGrown` in `internal/caller`.

State: fixed
