# A delay that was there from the start shrank the limit for good

**Found by** a model that read the limit's tests as a second reader. The window's test had its delay from the start, and the limit's began it at 8 s. No release had the fault, and it was shown only in that test's model.

With 100 ms of delay that no party reported, 800 calls a second passed a door that was offered 20,000. With 300 ms, 100 did.

**Cause.** A door that sheds before it has learned its usual load takes any load for a flood. A flood trusts no floor, so the limit falls to its least, and the door sheds for good.

| Tried | Result |
|---|---|
| Let a flood find a floor by halving, once its company is small | A door took six other doors' queue for a floor, and got 2,300 a second where they got 110. |
| Take a second of small company and long waits for a floor | Slow parties' calls took 290 ms, against a bar of 250. |
| **The same, only while the parties report next to no queue** | Both cases pass. |

While calls wait little longer than that floor, the load is no flood.

**Test.** The last two cases of `TestEachDoorGetsItsShareInTime` in `internal/coordinator/admit`.

State: fixed
