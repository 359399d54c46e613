# A returned key lost its label to a stranded one, after three failovers

**Found by** a model tester (keys, cells and backups).

**How it showed.** Cells 0 and 1 each died while making one label. Cell 0 was listed again, returned its key, and was lost before its word reached cell 2. Cell 1 was listed again, and the label then named its key, with no alarm.

**Cause.** A cell that takes over prefers the unconfirmed run of the latest revision. That is right for a run that was confirmed as it was made, but not for an old one that was chosen later. The second cell had the run, and did not know of the choice.

**Fix.** A run that another cell may have made a later rival to is confirmed in the second cell first. A party that has chosen it calls it confirmed to its twin there alone, and backs no rival meanwhile. The twin says so back once that is on its disk. Only then does the party confirm it. The messages are the same.

**Cost.** One more trip and one more sync, for such runs alone.

**Then.** [Ballots](../label-ballots.md) replaced that fix.

**Test.** `TestALabelOutlastsTheCellThatSettledIt` in `internal/keys`.

State: fixed
