# Repeating one freeze while a cell was down used up the group's freezes

**Found by** a model tester.

**How it showed.** With one of two cells down, a freeze of 1,000 keys got `retry` and was repeated, as the manual says. After 100 tries every freeze in the group was `denied`, for good.

**Cause.** Each try is a new freeze with a new mark, and the limit counted marks.

**Fix.** The limit counts keys and paths, which is what takes memory. A repeat still gets a new mark. Keeping the old one was turned down, since a thaw that is still on its way would then end a later freeze.

The limit had also bounded the log, so changes to targets that are counted already are now paced. That bounds repeated thaws too, each of which syncs an audit record and had no bound. Repeats, thaws and freezes that stop a key have separate accounts, so that no loop of repeats holds up the others.

**Cost.** The log's size is now bounded by a rate, and no longer by the limit. An owner that repeats without end adds about 400 MB a day for plain keys, and a thief with long paths some 5 GB, until the operators take its right away. Both figures are computed. After 200 quick repeats of 1,000 keys, the next waits up to 10 s.

**Test.** `TestARepeatedOrFailedFreezeCountsOnce` and `TestEndlessRepeatsArePacedAndHoldUpNoOtherChange` in `internal/party/freezes`. `TestFreezesAreBoundedAndThawsAreNot` now reaches the limit with new paths, where it had frozen one again.

State: fixed
