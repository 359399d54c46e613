# After the parties had stalled for a moment, every gateway failed `/readyz` for a second more

**Found by** a model, following a tester's eight false failures on a starved machine. We do not have that run, so those may have had another cause.

**What did not show it.** Three gateways and seven parties shared two cores with 8 to 48 busy loops, in five runs of 40 s. Of 2,775 probes 28 failed, each beside late calls. No probe failed after 36 pauses of one gateway, or of all nodes together.

**What did.** Four parties paused for 400 ms, and a gateway said "too slow" until a second after they woke. In the simulator, 230 ms made all three say so at once.

**Cause.** A coordinator is behind if it is slow and the parties say that others are quick. That word takes about 200 ms to change, and a coordinator falls behind in 100. It then stayed behind for a second, which is meant for one that is slow itself.

| Option | Verdict |
|---|---|
| Judge nothing while too few parties speak | It passed the test. But a gateway that is cut off would pass `/readyz` until it gave its links up, at 600 ms. |
| Take the word only of the parties that speak | It failed. Theirs is out of date too. |
| **Wait no second after a silence that was not its own stall** | Chosen |

**What stays.** Gateways may say "too slow" during such a stall, when calls are indeed late.

**Cost.** A gateway that was cut off for a moment also returns as soon as it is quick again.

**Tests.** `TestNoCoordinatorStaysBehindAfterThePartiesStall` in `internal/testing/sim`, and `TestACoordinatorThatStallsStaysBehindInBetween` in `internal/coordinator/judge`.

State: fixed
