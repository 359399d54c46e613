# After a label clash, a handover needed more than four old parties

**Found by** a model tester of keys and restores.

**How it showed.** After a [clash](clash-costs-other-labels.md), the backup with the first keys was restored to one party. With that party and three others up, `succession run` moved none of 35 keys. The runbook said to restore it to four. Both keys were then listed under each label, and `succession check` never passed on that list.

**Cause.** Each dealer signs which keys have lost their labels, and all four must sign the same. The restore ranked the first keys alike with the second, which that disk had confirmed. So the restored party gave each label to the lower ID, and the others kept it with the second key. We had looked for the fault in the handover, and half of it was in the restore.

**Fix.**

- A restore puts a run behind the rivals that its party has confirmed, and improves no rank there.
- A party can still hold two keys in no order: if it was restored on an empty disk, or by an earlier release. Where dealers differ, the courier asks again with one dealer's view, and a dealer follows that for its tied keys alone. Each round settles the labels on which one dealer is sure, so five rounds are enough.
- The retirement check passes a label with two listed keys if the successor has both, and one has the label.

| Option | What it would break |
|---|---|
| The one always follows the three | Three liars could move a label to a void key |
| The three follow the one | So could one liar |
| Hand both keys over with no label, and hold the label back | One liar and the courier could take its label from any key that has a void rival, for good |

**What cannot be fixed.** Three parties are lost, and then a fourth is restored on an empty disk from the backup that has only the first key. It has just three peers' word for the second key, as it would if that were void and they were lying. The three have only its word for the first. Nothing tells those cases apart, so the handover names the two parties and waits. An operator settles it with one export and one restore, as the runbook says.

With four dealers that are all tied, a dishonest courier can choose the key, or give the label to neither. That takes a label which every party had lost, and the retirement check fails if neither has it.

**Tests.** In `internal/keys`: `TestARestoreTakesNoLabelFromAKeyThatItsPartyHasConfirmed`, `TestAnyFourOldPartiesHandOverAfterAClash`, `TestADealerFollowsNobodyToAKeyThatItHoldsAsJunior` and `TestACourierCannotTakeALabelFromAKeyThatHasNoEqual`. In `internal/ops/retire`: `TestOfTwoListedKeysForALabelOneMustKeepIt`.

State: fixed
