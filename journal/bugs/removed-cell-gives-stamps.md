# A removed cell went on giving stamps while no listed cell could sign

**Found by** a model tester (answers and jobs).

**How it showed.** With cell 1 removed and cell 0 down, 20 of 20 stamps were cell 1's. After a coordinator's restart, all their signatures got `outcome_unknown`.

**Cause.** The router kept a removed cell as its last resort for new IDs.

**Fix.** It gives none, as the manual says. The cost is that new IDs get `retry` while every listed cell is down.

**Test.** `TestCellsSettleRetireAndAreForgotten` in internal/coordinator/router, which demanded the last resort and demands its absence.

State: fixed
