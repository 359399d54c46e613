# After a second's outage, an SDK client whose uplink was two thirds full never signed again

**Found by** a model tester (clients).

**How it showed.** One client signed 180 messages of 4 KiB a second through 10 Mbit/s. After its link had dropped packets for one second, every call failed for as long as the load lasted.

**Cause.** The word that an answer was taken waited behind the queued calls, so each answer was handed over, with its whole message, through the same queue. With two coordinators the queue also passed for silence, and calls moved for nothing. Together that was more than the link had to spare.

**Fix.** The SDK counts the answers that take 50 ms longer than their coordinator and its distance explain. While those are most, hand-overs and moves come out of the budget for retries, about one for ten calls, and a retry that succeeds earns no more. The hand-overs that a jam leaves keep that pace, since at their usual one they brought it back. In the tester's case calls were in time again about nine seconds after the outage. A load that leaves under an eighth of its link free may still not recover.

**Cost.** Behind a jammed link, a signature whose coordinator has failed is handed over more slowly.

**Test.** `TestACallerRecoversFromAStallOfItsThinUplink` in `internal/caller`.

State: fixed
