# After a restore, a thaw from before the loss undid a later freeze

**Found by** two model testers.

A key was frozen and thawed after a backup. The backup was restored, and the key frozen, with `withstands` 3. One party's old disk, or a later backup, then thawed it at all seven.

**Cause.** The highest mark wins, and a restore takes the marks' counts back.

**Fix.** A new mark's count is the time by its owner's clock, if that is higher than the next count. Policies' versions are chosen so too. Parties read no clock: they allow any leap in the lower half of the counts, so a thief still cannot use them up. Formats are unchanged.

The rival was to have each freeze name its predecessor, and keep every branch. That needs no clock, but it changes the stored records, gives a key several marks, and makes [every stranded try](repeated-freeze-returns-after-thaw.md) come back.

**Cost.** It rests on a clock. A freeze is as before if [its gateway's clock is behind the old freeze's](old-thaw-ends-freeze-by-slow-clock.md), if a thief has leapt that key's count, or if 0.6.0's SDK chose its mark with a client's own secret. 0.6.0's parties refuse this SDK's own marks. A table's weight no longer counts freezes, so a backup says that it has lost some, and not how many.

**Test.** `TestAFreezeBeatsEarlierChangesThatItsOwnerWasNotShown` and `TestNoClockUsesUpTheMarks`. `TestWhatARemovedCellDidAloneEndsNoLaterFreeze` waited for a weight of 2, and now waits until all the weights are equal. It also checks that a lone cell's thaw does nothing, since the clock would now hide that fault.

State: fixed
