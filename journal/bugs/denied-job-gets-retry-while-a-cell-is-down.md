# While one of two cells was down, a quiet gateway said `retry` for a job that was denied

**Found by** a model tester.

**Cause.** To learn whether its client may bind a name, the gateway asked about [a key that cannot exist](refused-job-leaves-name-free.md). Calling a key unknown takes both cells.

**Fix.** The parties answer [its question](../may-this-client-sign.md) only for a client that may use some group, so any answer says that.

**Cost.** An idle gateway asks about all of a call's keys, where one used to do.

**Tests.** `TestJobsGetTheirAnswersFromAnyCell` in `test/access`, and `TestAnIdleGatewayDeniesAJobThoughNoKeyCanBeCalledUnknown` in `internal/node/jobs`.

State: fixed
