# The balancer closed a caller's connection with no reply

**Found by** the gate, in which `TestTheBalancerHidesAFrozenAndADeadGateway` got EOF once. The call was waiting at a frozen gateway when the other two failed `/readyz`.

**Cause.** HAProxy 2.6 sends no error in three cases, so that a browser will retry by itself (`http_return_srv_error` and `http_wait_for_response` in its source):

- No server is left for a retry, and the try before it had used a pooled connection. This was the gate's failure.
- The last try's connection is closed, and the call was not the first on the caller's connection. A batch over 16 KiB has only one try, so one dead gateway was enough.
- The last try's connection times out, and again the call was not the first.

**Fix.** The tries are made behind a local socket. If that is closed, the call's one further try goes to a listener that says `retry`. A call too large to send twice gets a new local connection, so it is always the first there.

A backup server in each backend would have mended only the first case. A new local connection for every call mended all three, but cost more.

**Cost.** HAProxy's CPU in `BenchmarkBalancer/dies`, with 200 connections and 2,000 calls a second. The whole cluster shared four cores, and each configuration ran in turns with the old one.

| Configuration | CPU, in seconds | In time in the 5 s from idle | In time from a second after the fault |
|---|---|---|---|
| Old | 5.8, 5.6, 4.9 | 88, 85, 98% | 99.9, 100, 100% |
| A new local connection for every call | 8.7, 9.6, 9.0 | 21, 89, 14% | 100, 100, 86% (the last beside other tests) |
| Old | 5.6, 5.4, 4.6 | 80, 61, 95% | 100, 99.5, 100% |
| As shipped | 7.1, 6.8, 7.7 | 92, 65, 67% | 100, 100, 100% |

The runs on separate machines were not repeated. The local connections count against `maxconn`, so callers now have a limit of their own, or they could crowd every call out.

**Test.** `TestTheBalancerAnswersEveryCallThatItGivesUp` in `test/interop`. Its three cases each got EOF in 3 of 3 runs before the fix. No test makes the last connection time out.

State: fixed
