# On stalling hosts, a rise in load was refused for as long as it lasted

**Found by** a model tester, on real processes, and in the limit's own model by a second reader of its tests. The window's test had its delay from the start, and the limit's began it at 8 s. No release had the fault.

Each party was stopped for 50 ms in every 100, and the load rose from 100 a second to 6,000. Half a minute later 72 to 92% were still refused. A lossy link did the same.

**Cause.** A door learned its usual load only while it was calm. One refusal made the load a flood, whose aim is 80 ms at most. Waits that no load causes are longer, so the limit fell, the door went on shedding, and it never learned.

The hard part is that one coordinator cannot tell such a wait from the queue of six others.

| Tried | Result |
|---|---|
| Let a flood find a floor by halving, once its company is small | In the model, one door took the others' queue for a floor, and got 2,300 a second where they got 110. |
| Take a second of small company and long waits for a floor | Slow parties' calls took 290 ms, against a bar of 250. |
| Call it no flood once the cell serves under 60% of its best rate ([patch](rise-in-load-best-rate.patch)) | The parties' rate is too smooth to show a leap's best, and 73% were still refused. A first burst passed for slow parties' best, whose calls then took 3.8 s. |
| Let the limit creep up while some calls hardly wait | The tester's case took 14 s to recover, and never did at 8,000 a second. |
| **Call it no flood while no queue stands:** a call met next to none at idle parties in the last two seconds, and one a short one in the last 250 ms, and no party has reported a queue since. Without that last clause, the simulator's `threefold` fell to 28%, against a bar of 30. | It recovers in two to six seconds, at 6,000 and 8,000. A flood's first second does not count, or `flood-full-links` misses its bar. Without both clauses about the parties it took two, but `threefold` on real processes fell from 51-68% to 38-41%. |
| **Nor after a second of small company, while the parties report next to no queue** | That covers a steady delay, in the model. |

**Left.** In the model, a delay that swings slowly between 90 and 130 ms still has half of 20,000 a second refused at one door. At 8,000 none is.

**Test.** The last three cases of `TestEachDoorGetsItsShareInTime` in `internal/coordinator/admit`.

State: fixed
