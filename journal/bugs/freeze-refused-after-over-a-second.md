# With too few parties, a freeze was refused after more than a second

**Found by** a model tester.

**How it showed.** With four parties paused in each of two cells, a freeze got `retry` after 1.2 to 1.3 s.

**Cause.** Each poll waited a whole second, and the cells were tried in turn.

**Fix.** A poll waits 0.9 s. Once the client's call is 0.6 s old, it waits only for parties that send heartbeats, so each further cell adds 50 ms.

A flat second for the call was turned down, [as for listings](late-refusals-about-keys.md). A freeze takes up to four round trips and two syncs, so on slow links or disks it could then never succeed. A call to parties that are alive but slow can therefore still take over a second, and the manual says so.

**Cost.** A party has 0.9 s for each step, where it had 1 s.

**Test.** `TestWithThePartiesOfFourCellsPausedACallIsRefusedWithinASecond` in `internal/coordinator/freezing`. An adapted copy of the script waits until the paused parties have stopped, since on busy cores they answered once more.

State: fixed
