# A successor gives a second key to a label that only its restored predecessor has

**Found by** the [sagas](../sagas.md), in seeds 10431, 17067 and 19231 of 20,100.

The old epoch comes to have a key that was never handed over. It made that after forgetting its successor, or lost it before the handover and has it back. It is restored from a backup, and the coordinators' notes are lost. The old parties run and have the key, yet the successor calls it unknown, and gives its label another.

**Cause.** A successor checked only that it had an heir of the last run in an old party's tally. A backup is in the order of IDs, so after a restore any run was last. Within one epoch the count of runs mostly hid that.

Reading found three more ways in which the old parties' word did not arrive. A party that copies keys took them in the order of the answers. A coordinator dropped the tallies of parties that fell short of its note, though they had other keys. And one that started could answer before the old epoch's first tallies came.

**Fix.**

- A tally also counts keys, and a successor must have inherited as many. That alone mends the three seeds.
- A backup's index names the last run, in a field that was unused, and a restore writes that one last. A party that copies fetches a peer's last run last.
- A successor is also shown the present tallies of parties that fall short.
- A coordinator that starts waits up to 3 s for the tallies of an old epoch that is in reach, before it makes a key or calls one unknown.

| Other option, argued and not built | Why not |
|---|---|
| A height in each transcript | It changes four formats, and orders no run that exists. |
| The successor stops unless the old epoch has just the keys that were handed over | It is exact. But an old epoch that has only lost keys, or finished one stranded run, would stop all making and listing. |
| Each coordinator reads the old catalog, and asks for every heir | It is exact too. At 60,000 keys made singly it costs about 28 MB for each start of a gateway, unless both sides also keep a sum of their runs. |

**What is left** is [two histories that meet](merged-histories-hide-key-from-successor.md). A backup of 0.7.0 names no last run until its next export.

**Test.** `TestASuccessorMissesWhatOnlyTheOldPartiesHave` in `internal/testing/sim`, `TestARestoreKeepsTheLastRunLast` in `internal/keys/backup`, `TestAPartyThatCopiesKeysNamesTheSameLastRun` in `internal/keys`, and `TestASuccessorIsDoubtedUntilTheOldEpochIsCountedOrHasHadItsTime` in `internal/coordinator/desk`.

State: fixed
