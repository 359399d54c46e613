# A coordinator that was stopped as it started could end with an error

**Found by** the SDK's tests, now and then, when one killed a stand-in coordinator just after starting it. It was not seen in a real process.

**Cause.** If the stop came before the API's port began to serve, two goroutines closed the listener. When the other one won, `Serve` returned "use of closed network connection", which a coordinator makes its exit status.

**Fix.** `Serve` looks for an earlier stop before it arranges for a later one.

Test: `TestAPortThatStopsBeforeItServesEndsCleanly` in `internal/node/apiserver/connections`.

State: fixed
