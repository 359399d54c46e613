# A successor signs with a frozen key while a coordinator copies the old epoch's freezes

**Found by** a model tester, on real processes.

After a handover, the old parties are restored from before it. The coordinator that has the successor's manifest is down, and another has never heard of it. A freeze succeeds there, and withstands three hosts. That coordinator stops, and the first starts. The old parties run throughout, yet the successor signs with the key.

With 20,000 paths frozen just before, it gave 248 signatures in 18 s, on a busy machine. With the other coordinator left running, it gave five in 0.7 s. With no other freezes, and that one running, it gave none.

**Cause.** A party's gate waits only for what its coordinator lists. A coordinator that starts lists its note, and then reads the old parties' logs from their beginning, at 64 KiB a second. So the newest freeze comes last.

**To try.** The old parties' tallies of freezes show a successor within one round trip that it lacks some. The coordinator could then copy at full speed, and hold back its requests for a bounded time. It must not wait for an old epoch that is down.

**Test.** `TestAStartingCoordinatorSignsWithNoKeyThatOnlyTheOldEpochHasFrozen` in `test/e2e`.

State: open
