# With a synchronous standby 140 ms away, a gateway ends almost no job (a regression from b9d92a3c)

**Found by** a model tester.

**Steps.** Put a proxy with a round trip of 140 ms between PostgreSQL and its synchronous standby. Send one gateway 20 jobs a second for 15 s. Repeat each 0.5 s after a refusal.

**Result.** Of 300 jobs, 20 s after the last began:

| Round trip | 096cd57c | 7ef06844 |
|---|---|---|
| 70 ms | all at the first call, median 286 ms | all at the first call, 732 ms |
| 100 ms | all at the first call, 393 ms | 13 at the first call, all in the end, 5,137 ms |
| 140 ms | all at the first call, 571 ms | **1 ended** |

**Cause.** `count` (store/tally.go) takes an advisory lock and the gateway's one row, and holds them through the commit's wait for the standby. With four rounds at once, each transaction takes four round trips. A repeated job needs an insert and a read before anything else, so eight, which is over its second. The journal's cost says only that commits "take turns".

**Test.** `far-standby-ends-no-job.mjs`, for `test/open/run`.

State: open
