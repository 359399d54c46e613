# A successor's cell that missed a grant ignored its revocation, if its twins were down or new

**Found by** a model's reading of [the fix that asks the twins](returning-cell-ignores-old-revocation.md), and shown in the simulator.

**Cause.** With its twins down, the cell had only its own disk. A twin on a new disk had forgotten that its carried policy had grown, so its word did not count. It even took the returning cell's word, and the key then signed in both cells.

**Fix.** A party that has heard no twin since it started, and finds that four old policies have skipped a version, counts no grant as new until a twin has spoken. It keeps that on its disk. A party on a new disk takes it from four peers that their cell's policy has grown, and then goes by them and not by its twin.

Taking every skipped version for a missed grant would have needed no twins at all. But two quick edits skip one at every running party, and the new operators' own grants would then be refused in every cell.

**Cost.** Such a cell denies the successor's own grants until a twin is up, or the old epoch is retired.

**Left.** If every cell misses the grant, or the only one that saw it loses all its disks at once, no party has seen both epochs allow the right. Revoking in both epochs, as the manual says, covers that.

**Test.** Two cases of `TestASuccessorObeysWhatItsPredecessorRevokesAndNoMore`.

State: fixed
