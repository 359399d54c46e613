# Three leads about keys that were no bugs

**Found by** model testers (backups, labels), by reading.

| Lead | Why it is no bug | Test in `internal/keys` |
|---|---|---|
| A third cell does not refill the lowest two | A key is confirmed before a third cell has it, so that cell's word could free a label. Its keys are copied and sign. The runbook says to export from it and restore. | `TestAThirdCellsExportRefillsTheOthers` |
| The key that lost a clash is not listed after a succession | Listings are of labels, and a successor gives a label one key. The other is handed over with none, and signs by its ID, as the manual says. | `TestAClashCostsNoOtherLabelOfItsCall` |
| Two waits of 600 ms for a silent twin pass the coordinator's 900 ms | That delays only what would get `retry` anyway. Labels that are found wait 100 ms at most. | `TestASilentTwinHoldsUpNoLabelThatIsFound` |

Listing the keys that have no label was weighed again. A successor's transcript does not tell the loser of a clash from a void key or a withdrawn import, which no client may be shown. `backup list` prints them all.

A fourth lead: `keys create --dry-run` says `new` for a label that a failed import holds, where the real call is `denied`. The dry run only lists the group, and knows nothing of policies or caps either. Its help now says so. The label has no key, and no call gives it the imported one.

State: no bug
