# A coordinator took its own stalls for overload, and refused calls

**Found by** a model tester.

**How it showed.** One far coordinator took 10,000 calls a second, and was frozen for 100 ms in every 250. It told 22 to 26% of them "the cluster is overloaded", with three cores idle. On a faster machine it showed in one run, while the host withheld CPU. In three quiet runs there, neither version refused a call.

**Cause.** A batch's time included the coordinator's own stall. The window then shrank, which cannot shorten a stall, and so it stayed small.

**Fix.** The window leaves the time by which the coordinator overslept out of a batch's time. It does not if a member reports a queue, since the stall may hide one, or if the batch took so long that its calls begin to miss their deadline.

In the simulator, with stalls of 100 ms in every 150, a third of the calls were refused and 53% were in time. Now none is refused, and 89 to 91% are in time.

Our first version excused a stall unless the parties' queue was over 83 ms. With all nodes on two cores and a host that withheld CPU, calls then took 650 ms after an overload, where they had taken 400. There the load is the cause of the stalls.

**Cost.** Calls that meet a stall are still late. A coordinator whose own load makes it stall sheds later than it did.

**Test.** `TestACoordinatorThatStallsRefusesNothingThatThePartiesCouldSign` in `internal/testing/sim`.

State: fixed
