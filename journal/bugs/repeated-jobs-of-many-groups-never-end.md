# Repeated batches of jobs over many groups hardly ever end, and make other calls late

**Found by** a model tester.

**Steps.** Make one key in each of 1,000 groups, and sign eight batches of 1,000 jobs. Then have eight workers each send a batch again, and repeat its open jobs. Meanwhile sign 20 request IDs a second, with the same token.

**Result.** In 30 s, 896 and 677 of the 8,000. Only 160 and 170 of 597 request IDs were signed within 250 ms. With four workers all ended in 3.4 s, and half of the IDs were late meanwhile.

**Cause.** `findUnfrozen` (node/jobs/frozen.go) reads the freezes once for each group. Every party signs each reply, and the gateway verifies them, so such a batch costs more to repeat than to sign. A call that runs out of time keeps nothing. These reads also skip the turns that were the fix for `voucher-flood-stops-signing`. `far-job-never-ends` comes from the same function.

**Test.** `repeated-jobs-of-many-groups-never-end.mjs`, for `test/open/run`.

State: open
