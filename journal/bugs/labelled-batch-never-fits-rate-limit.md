# A batch by label that is larger than the rate limit is never signed

**Found by** a model tester.

**Steps.** Give a client the page's own `rate_limit = 500`. With nothing else under way, send one batch of 600 jobs that name three keys by `label`, which this gateway has not yet looked up. Repeat it every 2 s.

**Result.** HTTP 200, and `retry` ("over its limit") for every request: 0 of 600 after 15 tries. Waiting longer cannot help.

**Cause.** `SignRows` charges the whole batch (internal/node/apiserver/handlers/sign.go), which leaves over a second owed. The gateway's own search for the labels then goes through `askKeys` (finder.go), which charges the client again (keys.go) and is refused. So the cache is never filled. A freeze by label is likewise charged three times, though a call about keys "is one request".

**Test.** `labelled-batch-never-fits-rate-limit.mjs`, for `test/open/run`.

State: open
