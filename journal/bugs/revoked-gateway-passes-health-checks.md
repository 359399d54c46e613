# A gateway whose client was revoked passed `/readyz` and Vault's `sys/health`

**Found by** a model tester.

So a balancer went on sending it calls, which were all denied.

**Cause.** Neither check knew of policies.

**Fix.** A gateway asks the parties every two seconds. Both checks fail while all of its clients are refused. The `/readyz` at its `admin` and `monitor` addresses does not, so that an orchestrator leaves it to the SDKs that have their own secrets.

**Cost.** One question every two seconds, or one for each client while all are refused.

**Test.** `TestAGatewayIsUnhealthyWhileAllItsClientsAreRevoked` in `test/access`.

State: fixed
