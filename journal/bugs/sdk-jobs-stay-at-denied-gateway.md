# One slow job sent all the Go SDK's later jobs to a gateway that denied them

**Found by** a model tester.

It came from [hedging jobs](sdk-jobs-stay-at-gateway-without-database.md), and no release had it. After one pause of the sound gateway, 150 of 150 jobs were `denied`.

**Cause.** A refusal made its gateway the favourite.

**Fix.** `denied` and `invalid` do not, and a hedge's is ignored while an earlier try is running.

**Cost.** None. [A later rule](packages-stay-at-denying-gateway.md) replaced this one.

**Test.** `TestJobsReturnToTheFirstGateway`.

State: fixed
