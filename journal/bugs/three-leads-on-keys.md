# Three leads about keys that were no bugs

**Found by** model testers (backups, labels), by reading.

| Lead | Why it is no bug | Test in `internal/keys` |
|---|---|---|
| A third cell does not refill the lowest two | A key is confirmed before a third cell has it, so that cell's word could free a label. Its keys are copied and sign. The runbook says to export from it and restore. | `TestAThirdCellsExportRefillsTheOthers` |
| The key that lost a clash is not listed after a succession | Listings are of labels, and a successor gives a label one key. The other is handed over with none, and signs by its ID, as the manual says. | `TestAClashCostsNoOtherLabelOfItsCall` |
| Two waits of 600 ms for a silent twin pass the coordinator's 900 ms | That delays only what would get `retry` anyway. Labels that are found wait 100 ms at most. | `TestASilentTwinHoldsUpNoLabelThatIsFound` |

State: no bug
