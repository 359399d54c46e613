# A successor took a removed cell's number

**Found by** a model tester, on real processes.

Cell 100 was added to the first epoch, and removed. The successor's cell was 100 too, and the removed one's exports became findings.

**Cause.** A successor's numbers follow the cells that are still listed.

**Fix.** `manifest assemble` and `revise` refuse a new cell outside its epoch's hundred. Manifests that have one still load. Where a number has been taken twice already, the old cell's exports verify under its own epoch's manifest.

**Cost.** An epoch has 100 numbers for its cells.

**Test.** `revise.txtar` in `test/setup`.

State: fixed
