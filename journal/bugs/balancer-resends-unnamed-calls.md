# The supplied balancer sent a request with neither a job nor an ID to three gateways

**Found by** a model tester.

Each gateway signs such a request under a new ID. It is now sent once, and so is a batch with one such row. [How the balancer tells](../balancer-checks.md#which-calls-may-be-sent-again).

Test: `TestTheBalancerSendsARequestWithNoNameOnce` in `test/interop`.

State: fixed
