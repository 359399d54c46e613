# While a successor is down, `keys freeze LABEL` freezes nothing

**Found by** a model tester, on real processes.

It gets `retry`, and the old epoch goes on signing. By ID, or through `/v1/freeze`, the freeze holds.

**Cause.** The command finds a label in the newest epoch alone.

**Left to try.** Find labels in each living epoch, as `findTargets` does.

**Test.** `test/open/testdata/campaign/freeze-by-label-misses-old-epoch.mjs`.

State: open
