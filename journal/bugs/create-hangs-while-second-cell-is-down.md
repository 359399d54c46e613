# With the second cell down, a refusal to make keys named nobody, and the packages waited a minute

**Found by** a model tester, on real processes.

**Cause.** Only the first cell's links set `absent`.

**Fix.** The router names the second cell's missing parties if fewer than four are in reach.

**Test.** `TestARefusalToMakeKeysNamesTheSecondCellsAbsentParties` in `test/e2e`.

State: fixed
