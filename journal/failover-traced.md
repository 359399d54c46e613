# Failover and return, traced on separate machines

## Problem

At 731019e, three machines that lost power kept 99.02% of their 10 s window in time, and their return kept **94.37%**. That was on
seven 4-core machines in three sites, with 1,500-byte packets and 0.1% loss, through the SDK. [The last attempt](coming-back.md) had only
one crowded machine, where every cause looks like a shortage of cores.

This time a build logged, ten times a second, each coordinator's lanes, hedges and round trips, and each process's bytes by message type.
Every finding below was read from those logs. None had been guessed.

## What the logs showed

| Seen | Cause | Change |
|---|---|---|
| For 2.5 s after a return, round trips on all links rose by 20 to 100 ms, and healthy batches were hedged | Each party sent 100 to 180 Mbit/s of commitments for 34 new lanes, on top of 150 for the load. A machine's link carries about 300. | Idle lanes are leased 12,000 pairs a second, every lane's first block before any second (c3cce6b) |
| 300 ms into a failover, 700 requests went to a lane with a dead party | The one sound lane had spent its two idle blocks. A coordinator's load doubles when its neighbour dies. | Idle cover allows for inherited load and the lane's round trip. A request waits for a sound lane's commitments (c3cce6b). |
| A minute after a thaw, a coordinator still shunned its nearest lane | The freeze was one sample of 10 s in an average of disk delay with a half-life of 15 s | Samples are capped (a54f812) |
| After a stall of a whole machine, batches were hedged just as they came back | Other members' reports of the silence arrive after it has ended | A report about a party that was late here too is ignored (c3cce6b). In the simulator's stalls, wasted spends fell from 5.2% to 2.3%, with about as many in time. |
| In a failover a quarter of a coordinator's bytes went to dead parties, and moved callers waited an extra batch | Results are published to all seven, and a foreign stamp passed for a repeat | Neither happens in an outage (16b99c9) |
| 637 requests went to a lane of three dead parties | The survivors were 15 ms late too, so all lanes counted as silent, and sharing out chose the least used | No sharing out among silent lanes (16b99c9) |
| After a restart the median stayed at 100 ms in place of 50 | Sharing out went on while one coordinator had 6,000 requests a second | It ends by the cell's rate, which parties now report (49fd3c5) |
| Under overload one link stayed 2 s and 8 MB behind | Its party was left out of lanes, so it was sent every result whole, which is more bytes than it could take | A party whose link is behind hears only of what it signed (aee7716). Answers after a second fell from 40,812 to none. |
| With three parties killed, every batch was hedged twice, and 98.91% of a window was in time | One link closed at once and the others 80 ms later, so batches went to a dead party, and two late parties were no outage | A link that has just closed counts as late (b989a29). That window became 99.49%. |
| At far sites, a stall of one round trip about every 5 s made 200 to 500 requests late | Parity aimed at one resend in 3,000 writes | One in 6,000 (73b6fe0) |

## Runs

One run each, on the same machines. Figures are the percent in time in each 10 s window, with the faults' windows in bold.

| Build | Faults | Windows |
|---|---|---|
| 731019e | Three lose power at 5 s and return at 15; three others at 45 and 55 | **99.02**, **94.37**, 99.93, 100, **99.41**, **99.38**, 99.94 |
| 731019e | The first half again | **99.46**, **99.60**, 99.98 |
| Paced leases | The whole again | **99.58**, **99.99**, 99.98, 100, **99.46**, **100**, 99.99 |
| The same, CUBIC | Three freeze at 3 s and thaw at 13; three others at 23 and 33 | **99.71**, **100**, **99.42**, **99.77** |
| c3cce6b, with the new SDK | Three triples in turn, each 10 s after the last came back | **99.82**, **100**, **99.53**, **99.99**, **98.63**, **99.74** |
| 0d50b87 | Eight triples freeze for 2 s, one in each window | 98.70, 99.51, 98.85, 99.33, 99.12, 98.90, 99.64, 98.83 |
| The same with the fifth change | The same | 99.58, 99.50, 98.49, 99.25, 99.54, 99.22, 99.61, 99.12 |

[measurements.md](measurements.md) has the runs of the final code.

## Not built

| Option | Why not |
|---|---|
| Lease no idle lane, and fetch commitments in the failover | It adds a round trip of 70 ms to a failover that has about 20 to spare |
| Pace at the party, which knows its own link | A coordinator that restarts alone would still take 23 MB at once |
| Wait out a silence for as long as a resend takes on that link | It saves the far sites' hedges, but a party that really dies there would cost twice as many requests |
| One resend in 10,000 writes | Built. A clean link carried 1.107 times its payload, where its test allows 1.09. |
| Publish nothing extra to any party that is 67 ms late | Built (aee7716), and narrowed to outages: a party that only stalls should keep its results. It also failed the simulator's `jitter` and `flood-full-links`. Those cases are near their bars by chance, since over three seeds `jitter` gives 96 to 100% with or without it, against a bar of 99 on the first. |
| Widen a party's threads at the first burst, not at its next look at the load | At most 20 ms in the worst failovers, by estimate |

## What a failover still costs

Three machines cost 1,200 to 4,500 late requests, where a window allows 3,000. About 400 were in flight at a dead coordinator with a dead member, and
are in doubt until it returns. About as many wait out that coordinator's ballot, as rule 13 demands. The rest is the backlog of about 150 ms, which the four
survivors take at once. The worst runs are those in which one of them is a slow machine, and its own delay passes 20 ms.

## Wrong guesses

- That the return's cost was CPU. No machine was over 80% busy.
- That the independent check's worse result at d89950f was a regression in the coordinator. It could be, but the same code gave 94.37% and 99.60% for the same return, ten minutes apart.
