# The Go SDK's jobs keep going to a gateway that has lost its database, and take a second each

**Found by** a model tester.

**Steps.** Two gateways share PostgreSQL. Silence the first one's link to it. With both listed, sign two jobs a second through `GatewayJobs`, for 25 s.

**Result.** 25 of 50 took over 250 ms, with a median of 970 ms. At the second gateway alone, none did. At 100 jobs a second, 265 and 791 of 1,000 were late in two runs.

**Cause.** A job is a unary call, which is never hedged (client/unary.go). Its order comes from the stream's grades (line 76), and the gateway stays `Sound`, since it signs request IDs. So each call waits there for up to 950 ms (internal/node/jobs/jobs.go), gets `retry`, and only then moves.

**Test.** `sdk-jobs-stay-at-gateway-without-database.mjs`, for `test/open/run`.

State: open
