# Under overload, the Go SDK sends each gateway job 15 times

**Found by** a model tester.

**Steps.** Two gateways each have `rate_limit = 100`. A Go program offers them 400 calls of `GatewayJobs.Sign` a second, for 10 s. Read the gateways' counters.

**Result.** 4,000 jobs were sent 58,845 times. The control's 4,000 request IDs were sent 6,158 times, and about as many were taken.

**Cause.** Jobs are unary calls. `unaryInTurn` (client/unary.go) sends each to every gateway in every round, 10 to 250 ms apart, after any `retry`. The budget and the bound on tries under way are in `internal/caller`, and cover only streams. The path is that of `sdk-jobs-stay-at-gateway-without-database`, whose suggested hedging would add to this.

**Test.** `sdk-repeats-every-refused-job.mjs`, for `test/open/run`.

State: open
