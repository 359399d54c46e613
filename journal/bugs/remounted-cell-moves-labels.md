# A first cell that ran without its volumes moved labels once they were mounted

**Found by** a model tester (keys and cells), on the real programs.

**How it showed.** The power failed while 16 keys were being made. The first cell booted without its volumes, refilled from the second, and gave the labels new keys. It was then started on its volumes, and the second cell stalled for 5 s while it copied. 9 to 11 of the 16 labels moved. Nobody lied and no disk was lost.

**Cause.** A party confirmed its stranded run once it had stopped waiting for its twin, which was a timer. The twin counted as backing that run, though it held it as void. A handover rested on the same timer.

**Fix.** A party confirms a run that it did not just finish only once four parties have each copied their twins, and it has copied from them. No twin backs a void run. A party gives a successor its list only once it has copied from its twin and three peers. If the new key's own confirmation is lost with the temporary disks, [the two runs tie](../label-ballots.md#ties), and the one that the second cell had first wins.

Having copied from the party's own twin, as the report proposed, is not enough. That twin may have been down while the new key was made.

**Tests.** `TestARemountedCellConfirmsNoKeyThatTheSecondHasReplaced`, `TestARemountedPartyConfirmsNoKeyOnItsTwinsWordAlone`, `TestTheLastKeyOfACellThatRanWithoutItsVolumesKeepsItsLabel` and `TestARemountedCellHandsNothingOverUntilItHasCopiedTheSecond` in `internal/keys`.

State: fixed
