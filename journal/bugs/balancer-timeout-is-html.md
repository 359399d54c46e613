# The shipped HAProxy answered a stalled request with an HTML page

**Found by** a model tester (connectors).

Only its 502, 503 and 504 were JSON. So are its 400, 408 and 500.

Test: `TestTheBalancerTellsAStalledRequestToRetry` in `test/interop`.

State: fixed
