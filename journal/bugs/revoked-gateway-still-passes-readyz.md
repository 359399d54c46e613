# A revoked gateway still passed `/readyz` in three cases

**Found by** a model, following a tester's lead on [the earlier fix](revoked-gateway-passes-health-checks.md).

| It passed | Cause | Fix |
|---|---|---|
| For up to two seconds after each start | It took its clients for accepted until it had asked. | It fails until the parties have accepted one, and asks every 50 ms until they answer. |
| While one of the four operators that had revoked it had its party down | Each party answered by its own policy alone, so only three said no. | They count the policies that they hold, as for signing. |
| When its client was still listed, with no group left | The question was only whether it is listed. | It is whether the client has any right. |

**What stays.** A running gateway notices within two seconds. One whose client may only make, read or freeze keys passes. So does the `/readyz` at `admin` and `monitor`, since an orchestrator would otherwise take every gateway away after a revocation, and with them the operators' own commands.

**Cost.** A gateway is ready one question later.

**Tests.** `TestARevokedGatewayDoesNotStartHealthy` and `TestAGatewayIsUnhealthyWhileAllItsClientsAreRevoked` in `test/access`.

State: fixed
