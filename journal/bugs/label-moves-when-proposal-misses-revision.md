# A label can move if the cell that chose its key is down for two revisions

**Found by** a model tester (the fixes to keys). It is what [the last fix](label-moves-when-second-cell-shows-first.md) leaves.

**How it shows.** Two cells each strand a key for one label. The first is listed again and proposes its key, and the second cell shows that. Both are then lost within one trip. While they are down the operators sign two revisions, and list the cell with the other key. Once that and the first have started, the label names the other key, with no alarm. The first key still signs by its ID.

**Cause.** A party that has missed a revision forgets its proposal, since a manifest does not say which cell made keys in between.

| Option | Verdict |
|---|---|
| Record the proposal | Built. It holds if the party sees each revision, or starts on the next. |
| Keep it however many revisions pass | If another cell chose the rival meanwhile, that key would lose the label instead. |
| Settle neither key | The label, and every listing, would get `retry` for good. |
| Twins tell each other their proposals with their revisions, and the latest wins | Close to the fix, but one operator's word would order its peers' runs. |

**Fix.** [Ballots](../label-ballots.md) replace proposals. A ballot carries its revision and every party's signature, so it needs no record of which cell made keys since.

**Tests.** `TestALabelOutlastsTwoRevisionsThatItsChooserMisses` and `TestALabelOutlastsRevisionsThatItsBackerMisses` in `internal/keys`.

State: fixed
