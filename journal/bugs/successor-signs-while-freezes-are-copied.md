# A successor signs with a frozen key while a coordinator copies the old epoch's freezes

**Found by** a model tester, on real processes.

After a handover, the old parties are restored from before it. The coordinator that has the successor's manifest is down, and another has never heard of it. A freeze succeeds there, and withstands three hosts. That coordinator stops, and the first starts. The old parties run throughout, yet the successor signs with the key.

With 20,000 paths frozen just before, it gave 248 signatures in 18 s, on a busy machine. With the other coordinator left running, it gave five in 0.7 s. With no other freezes, and that one running, it gave none.

**Cause.** A party's gate waits only for what its coordinator lists. A coordinator that starts lists its note, and then reads the old parties' logs from their beginning, at 64 KiB a second. So the newest freeze comes last.

**Fix.** A coordinator that starts lists nothing to a successor's parties until it has the freezes and policies of t parties in each earlier cell. Their gate is shut until then, so no path needs a check of its own. It reads at full speed while an epoch with a successor is unread.

| Other option | Why not |
|---|---|
| Wait only if the old parties' tallies are above the successor's | A successor with many freezes of its own hides one that it lacks. |
| Wait for every old party that is linked | One liar could list a log that it never gives. |
| Wait again whenever an old party links up | The successor has been signing without it anyway, and a host in a restart loop could stop it. |

**What is left.** An old epoch must not stop its successor. So the wait ends after a second if fewer than t old parties are in reach, and after a minute otherwise. A coordinator that the old epoch does not list always waits that second.

**Test.** `TestAStartingCoordinatorSignsWithNoKeyThatOnlyTheOldEpochHasFrozen` in `test/e2e`, and `TestASuccessorIsToldOnceTheOldEpochIsReadOrHasHadItsTime` in `internal/peers/facts`.

State: fixed
