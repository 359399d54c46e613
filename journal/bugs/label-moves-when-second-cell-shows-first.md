# A label moved after the second cell had shown a key that the first had only proposed

**Found by** a model tester (the fixes to keys), in [the fix for three failovers](label-moves-after-three-failovers.md).

**How it showed.** Two cells each stranded a key for one label. The first was listed again and proposed its key, which the second cell confirmed and showed. That cell was lost before it could answer, and the first restarted. Once the other stranded key came back, it took the label, with no alarm.

**Cause.** The proposal was only in memory.

**Fix.** A party sends a proposal only once an empty file records it, and recalls it at a start. The file goes once the run's confirmation is on disk. We did not have the second cell wait for the first before it shows a key: after a restart it could not tell such keys from any others, so reading would need both cells.

**Cost.** One more sync for such a run. A party that misses a whole revision forgets its proposal, so [the label can still move then](label-moves-when-proposal-misses-revision.md).

**Then.** [Ballots](../label-ballots.md) replaced proposals. The second cell no longer shows a key before the first does.

**Test.** `TestALabelOutlastsTwoRevisionsThatItsChooserMisses` in `internal/keys`.

State: fixed
