# Under a rate limit of 2 or 3 a second, `keys freeze` of a few labels never succeeds

**Found by** a model tester.

**Steps.** Give an owner's token `rate_limit = 3`. With no other load, run `keys freeze key-1 key-2 key-3 --timeout 10s`, twice.

**Result.** Both runs ended in `retry`, and the key still signed. One JSON call froze all three.

**Cause.** Finding the labels empties the bucket. Each `tryFreeze` (client/freeze.go) then needs two requests in a row, and begins again with the read. The pause between tries is at most 250 ms, so the read takes each new token, and the freeze never gets one.

**Test.** `freeze-never-fits-small-rate-limit.mjs`, for `test/open/run`.

State: open
