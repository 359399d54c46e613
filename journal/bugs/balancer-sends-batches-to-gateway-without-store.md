# The supplied balancer gives half of all batches to the one gateway that has lost its job store

**Found by** a model tester.

**Steps.** Put three gateways behind deploy/haproxy.cfg. Take away the directory of one's `jobs.note`. After 5 s send 500 single jobs, 500 batches of ten, and 500 Transit batches, at 100 calls a second.

**Result.** 500 single jobs, but only 255 batches and 255 Transit batches. That gateway's `/readyz` gave 200, and its `sys/health` 503.

**Cause.** HAProxy retries on 503, but a batch whose rows all get `retry` has status 200 (`signWithJobs` in handlers/jobs.go; `sign` in transit/sign.go). The checks use `/readyz`, which ignores the store by design. `leastconn` then favours the gateway that fails soonest.

**Test.** `balancer-sends-batches-to-gateway-without-store.mjs`, for `test/open/run`.

State: open
