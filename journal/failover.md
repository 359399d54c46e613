# Failing over, and coming back

**Stands in part.** [The table below](#what-was-decided) says which of its six decisions do.

This entry covers what happens when up to three machines fail and then return, as far as release 0.2.0. The long tables of runs are in [failover-runs.md](runs/failover-runs.md).

## The aims

The load is 30,000 signatures a second over three sites that are up to 70 ms apart.

- A request is **in time** if it is signed within 250 ms of when it was due.
- In every **window**, 99% of requests must be in time. Windows were 30 s long until 0.1.0, and 10 s after it, so a window now allows 3,000 late requests.
- The **gap**, the longest time in which nothing is signed, must stay under 300 ms.
- Every attempt must get an answer, if only a refusal, within a second.

## What was decided

| Question | Decision | Does it stand? |
|---|---|---|
| [When is a batch sent to other parties?](#noticing-that-parties-have-failed) | When a member's heartbeat is overdue, and the coordinator's other links are punctual | Yes. The signals are now in [one judge](judge.md). |
| [What if a coordinator and a signer die together?](#a-party-and-its-coordinator-together) | Refuse at once, with the code that is true | Only for callers that bring no call ID. The others use [tries](tries.md). |
| [How does the SDK reach a distant standby?](#the-sdk) | Through as many connections as its load needs | Yes |
| [When does the SDK leave, and how are its retries held back?](#when-to-leave) | By two thresholds, and by turns | No. Tries made moving cheap, and retries now have [the budget](sdk-calls.md#holding-back) that we had rejected. |
| [How fast do parties make nonces after a restart?](#restocking) | Lanes that would soon run dry go first, and all else shares one budget | Yes |
| [How does traffic go back to machines that return?](#when-three-machines-come-back) | It stays on the stocked lane, and idle lanes are leased slowly | Yes |

## Noticing that parties have failed

We expected the first runs on separate machines to fail, because the same workloads had failed on one machine. They passed at `505f7a2`, unchanged. That one machine had been running at a load of 100 to 400, so its failures had said little about the design.

### Two triple power losses

In four runs the worst window kept 99.46 to 99.73%, and the longest gap was 152 to 251 ms. In one the dead machines answered with resets, and in three they were silent.

We guessed that silence would be the harder case. It was not: a coordinator acts on a late heartbeat either way. The gap is that wait plus one batch on a lane 70 ms wide, so there is little room under 300 ms for sites further apart.

Recovery is paid for in nonces. These runs made 6.1 to 6.4 for each share, against 1.02 all up, since every restart burns lanes and two at once burn the reserves.

### The one failed window

At `e35bad6`, the window with a killed western coordinator kept 98.06%. The kill was not the cause. Three seconds after it, the two central coordinators refused 8,510 requests and the others none. They share a machine. Its once-a-second reading, from a third process, came 94 ms late just then instead of 10, and each coordinator's CPU time rose by about a fifth at an even load. We read that as the host starving the machine.

Each of the two had also hedged about 12,000 requests in the run, twice as many as the others. When the delay is the coordinator's own, every link looks late, and a hedge throws away shares that are already in the socket. So `8df1f7e` hedges an overdue batch only while four links are punctual. A batch whose member is gone is still hedged at once.

The same faults then passed twice. That does not prove the fix, because we did not reproduce the starvation.

### Silent cuts between parties

The independent check broke the 250 ms promise with cuts that no coordinator could see. Each is now a scenario in `internal/sim/cuts_test.go`; the times are simulated.

| Cut | Slowest request | Cause | Now |
|---|---|---|---|
| Three parties from four, so that one lane of 35 works | 550 ms | Parties beat each other every 200 ms, and reported lag inside a round trip, where it counted half. The coordinator tried lanes blind. | 110 ms: beats every 50 ms, with lag reported apart (`d3f24e9`) |
| Three parties freeze, soon after the last good lane had failed | 349 ms | Its old grudge outweighed the others' silence | 110 ms: past 45 ms, silence costs 22 times its length (`90cb41f`) |
| One good lane, and some requests that it refuses | Whole seconds with nothing signed | Those tried cut lanes, which were only dear, and each failure was held against the good lane's members | A lane with an unreported link is unusable (`28eaa09`) |

The second of those cures was not enough. With cut after cut for three minutes, the check broke the promise again (1.48% late). It looked like a slow search among 35 lanes, which depended on their order. A log of every lane's cost showed that the coordinator knew which were cut within 130 ms. But a few requests can use no good lane, and each cut lane that they failed on was held against its members. After a few cuts the good lane carried 1 to 3 s of grudges, more than a cut lane's silence. And at 600 ms, when parties stop reporting a silent link, that lane looked sound until the next tick.

Now 70 ms of silence outweighs any grudge, a failure that silence explains is not held against parties, and a missing report counts as silence. The same run then had none of 43,718 late. We did not cap grudges instead, because they must still rank the lanes of a liar, who is never silent. Our mistake had been to put an old suspicion and a present fact on one scale, and then to tune the slope.

The same check found IDs that got `retry` for ten minutes: raced with two messages, they had under four seats left for either. Our first fix wanted two rival seats, so that one liar could not end a request. That left 64 of 5,645, and bought nothing, since a liar can already say that its seat is closed. One rival now suffices, unless it is a member of an attempt on this very message, which proves it a liar. We first answered `id_conflict`, and once in 3.1 million that was false: a seat that had only been sent the changed message outlived the four that signed the real one. A finding now says whether the seat holds a share or a result for its rival, and without one the answer is `outcome_unknown`.

### A party and its coordinator together

`lost-machine.json` kills both, twice. At first 263 of 1.8 million requests timed out. They were the batches in flight: three members kept their shares, the fourth was dead, and rule 13 can then neither rebuild the signature nor make another. The takeover polled the dead seat until the deadline and said `retry`, and would have gone on so until that party came back.

No choice of ours gets these a signature. What we could choose was the refusal.

| The missing member | Answer | Why |
|---|---|---|
| Hung up, and no other party reaches it | `outcome_unknown` at once | Its seat has almost surely ended |
| Has fallen silent | `retry` at once | After a cut or a pause it brings the fourth share |
| Has been silent for 30 s | `outcome_unknown` | The caller has waited enough |

That left 14 to 44 timeouts, all at western coordinators, whose takeover was followed by a second round to look for stored results. The takeover's replies already carry those (`2b229f9`). Then none was left. Four runs ended 148 to 257 requests as `outcome_unknown`, 0.8 to 1.4 in 10,000: about 25 ms of the dead coordinator's load each time.

We expected to cut that fourfold by having members release nothing once their coordinator's link is down (`8b5e756`). Ten kills gave 152 with it and 214 without, one run each, which is within the noise of where a kill falls in a batch. A killed process seems to close its sockets too late for it, and a silent loss never does. It stays because it costs nothing. Avoiding the co-located party was not built: a coordinator cannot know which one shares its fate. Paxos has no such doubt, and lost on latency.

### The first second

A step from idle to 30,000/s refused 600 to 2,900 requests at about 0.7 s, and failed a 9.5 s window with 98.81%. A western coordinator needs 320 requests in flight and started with a window of 512, so one slow first batch could leave it below its load for long enough to shed.

| | Refused | First 9.5 s |
|---|---|---|
| Window of 512 | 1,154 | 98.81% |
| Plus 40 for each millisecond of the lane's trips (`d82cb49`) | 0 | 99.33% |

Most of the refusals went, but that second's p99 stayed at 400 to 700 ms. We had guessed at cold coordinators: one thread, two blocks leased, a small window. `ss -ti` on the western machine, ten times a second, showed something else. Batches sat unsent behind a *receive* window of 80 KB, for 250 to 380 ms in all.

Through the harness's tap that second's p99 was 467 ms, and with no tap 52 and 150 ms. Once the tap warmed its onward connections (`8cb2d84`), four runs gave 141, 174, 195 and 438 ms.

So the harness was the first cause: a coordinator warmed its connection as far as the tap, and no further. The same would happen behind any TCP proxy, such as an enclave's, and there the proxy must do the warming.

That spread was the second cause, and it was the product's. After 600 KB of padding, many far links still had a window of 120 KB. Linux grows a receive buffer when more is read in one round trip than ever before, and padding that is sized to fit the window seldom manages that. `SO_RCVBUF` is capped at 208 KiB for an ordinary user, and padding past the window would hold up receipts. A low-water mark of 2 MiB, set and at once cleared, makes the kernel grow the buffer.

| Step from idle to 150,000/s | Refused | p99 of the first second |
|---|---|---|
| Padding alone | 10,179 and 16,090 | missed |
| With the buffer grown first | 0 | 303 ms |

## The SDK

[The independent checker](runs/promise-runs.md) found 2,500 to 15,000 late calls at one site for each failover, where a window
allows 1,000. [A return](#when-three-machines-come-back) showed retries multiplying an overload tenfold. Reading the code gave four causes.

| Cause | Evidence |
|---|---|
| One TCP connection cannot carry 10,000 calls a second over 70 ms at 0.1% loss, however warm it is | By Mathis's formula it carries 0.8 MB/s, and the load is 6 |
| Silence did not allow for distance. A standby 70 ms away sends its first heartbeat 95 to 120 ms after its first call, and was given up at 100 | By reading. The manual told users to raise `Failover` themselves. |
| After 150 ms without a signature, every call was sent twice. That is how long a sound coordinator takes to leave three dead parties. | Gaps of 144 to 207 ms in [earlier runs](runs/failover-runs.md#two-sets-of-machines) |
| A refused call kept its turn for a whole round of coordinators, and tried them without a pause | 2,000 calls made 21,055 to 22,401 tries in a second |

### A distant standby

| Option | Outcome |
|---|---|
| Pad the pings of one connection (`228bd09`) | It cost a quarter of the traffic for each standby, and did nothing for the steady rate under loss. Removed. |
| The nodes' datagram links | Not built. Clients would need UDP through their firewalls and proxies, and a second API. |
| **As many connections as fit the load in their first windows** (`375594e`) | Kept. Ten packets a round trip need no warming, and are about what a lossy path leaves. A lost packet holds up one connection's calls. |

The count is bytes a second times the round trip, over 14 KiB, and at most 32. So a cluster's connections still follow its load: a
client at 100 calls a second opens none. We call these connections stripes.

At 10,000 calls a second and 0.1% loss, one frozen coordinator made 510 to 1,884 ms of traffic late with padding, and 179 to 187 with more connections ([all runs](runs/failover-runs.md#a-distant-standby)).

Three frozen cost more because the client learns only after a round trip that its far standbys are frozen too. Without loss, padding was a little
better at the highest rate, perhaps because a window that is already wide takes the burst of resent calls at once.

### When to leave

Sending a call twice costs a takeover, which is late anyway. Sending a new call elsewhere costs little. So the two now have different
thresholds, and one timer for each link replaces one for each call.

| Rule for new calls | A site cut off from the others, late of 300,000 |
|---|---|
| Leave after 50 ms without a signature (`375594e`) | 4,350. The cut-off coordinators still answered the 2% of repeats from stored results, and so seemed well for 300 ms. |
| **Leave when a quarter of the first tries are overdue** (`6843cb5`) | 1,450 and 1,070 |

Later tries do not count, or the survivors, who hold the dead coordinators' takeovers, would all look late. A busy client's standbys
share its calls if they are about equally near, so the clients of three dead coordinators no longer land on one.

### Retries

A token budget was not built. It needs a trickle for lone calls and a slow start for an outage's backlog, and the turns already had both.
A retry now keeps its turn through its pause, and makes one try in it. The same 2,000 calls make 4,717 to 4,744 tries. Thousands of quiet clients
cannot share turns, and still made 2.1 tries a call on a machine that was far overloaded.

### What an attempt is

An ID whose coordinator and one signer died together gets `retry` until that signer's fate is known, and the SDK tries for its whole 2 s. The harness
counted such a call as an attempt without an answer in a second.

| Option | Outcome |
|---|---|
| End calls at 0.9 s | The check could then never fail, even if coordinators hung |
| Stop at that refusal | After a pause or a cut the signer comes back with the share, and the caller has asked for 2 s |
| **Time each try, through `Config.OnTry`** | Kept. An attempt is one sending to one coordinator, as it is without the SDK. |

This is more lenient to a call that was promptly refused and went on. It is stricter with a try that hung while another succeeded, and
a first try is timed from the call's start. A call that outlasts its timeout still fails the check, and the report counts those that outlast a second.
The stricter half soon found a fault: the SDK closed a link that it had given a rest, with 223 tries under way. That run's cause was
worked out by reading, and is fixed in `6843cb5`.

## Restocking

At `228ceb4` the independent check broke the 250 ms promise in one run of six: seed 5, with 3.2% late in its worst window. The checker itself had been sending up to 300 ms late, on a machine that was losing time to its host. It would have been easy to call that the machine's fault.

The same seed on the same code, with only the cores changed:

| Cores for the cluster and its clients | Worst window |
|---|---|
| 8 | None late, of 53,188 |
| 2 | 10.9% late |

So starvation explained it. But every late request fell in the two seconds after parties *started*. Kills, pauses and lost coordinators cost nothing, even on two cores. In the quarter-seconds when both cores were full, `perf` gave 16 s to making and writing the reserve, 3 s to stocking lanes, and under 1 s to the curve work of signing.

Two restarts burn every reserve, and all seven then rebuild at once. Within a process that work yields to signing. To the kernel it is the same threads at the same priority, so each of a request's ten or so hops queues behind seven busy processes. A real deployment has one party to a machine, but a host that takes cores away has the same effect.

### Options for slowing it

| Option | Outcome |
|---|---|
| Background jobs on threads at nice 10 | Tried before, and far worse (transport.md). The collector stops the world and waits for a thread that the kernel will not run. |
| A fixed cap on the rate of restocking | Not built. A cap that is safe on two shared cores would slow every healthy machine. |
| Compare a job's thread CPU time with its wall time | Not built. It needs a locked thread and a new call in `host.Host`, and the simulator would not run it. |
| **Compare a block's time with the fastest seen** (`0171a79`) | Chosen. It needs only the clock that the party has, and it sees stolen time too. |

A block that takes over twice the fastest, and 2 ms more, was kept waiting. While clients are being served, spare work then rests for 16 times that wait, and at most a second. A coordinator's lease on an idle lane rests for only the wait itself, since a failover needs it. A lane that carries traffic never rests.

Two cores, seed 5, the five faults that had missed most, 50 s at 500 jobs a second:

| | Late or refused | p99 | Quarter-seconds with both cores full |
|---|---|---|---|
| Before | 2,230 of 12,694 | 684 ms | 65 of 181 |
| After, two runs | 0 of 12,131, and 0 of 12,308 | 90 and 128 ms | 3 of 181 |

The constants were the first ones tried.

On a machine that stays crowded, the reserve comes back slowly: a block a second at worst. The reserve only speeds up later restarts, and signing does not depend on it.

### A second cause: lanes that were only touched

With that fix, the `clones-race` workload still failed on 12 cores (97.5%), in the second after a clone was killed and its original came back. The old code did worse there, so it was no regression, but it was the same weakness.

A count of refill jobs by urgency, every 50 ms, showed a loop. The returning party brings 19 new lanes. Restocking delays some batches, so coordinators try other lanes. One batch made a lane "active" for two seconds, and an active lane never rested: it was filled to its whole target at 17 times the rate of the load, which delayed more batches. We had first blamed only the leases of idle lanes. Hurrying just their first block changed little.

Now an active lane is urgent only while under an eighth of its target is left to lease (`32958a7`).

| p99 of the second in which the party returns, 12 cores, 30,000/s | |
|---|---|
| `bb60105` | Over 1% unsigned, twice |
| Resting | 672 to 778 ms, five runs |
| Only first blocks of leases hurried | 287, 623 and 672 ms |
| Touched lanes rest too | 117, 205 and 1,008 ms; in the last, the harness itself sent 182 ms late |

`clones-race` then passed on those 12 cores, with a longest gap of 38 ms.

### What did not work

`all-forked` starts seven more parties at once, while the harness copies and searches their disks. On 12 cores it kept 93.5% before these changes and 94.9% after; the bar is 99%. New clones serve nobody yet, so they do not rest. Making them rest too gave 77% and 70% in a shortened form, against 81% twice, and nearly doubled the time to fill a pool. It was dropped. That workload needs a larger machine.

On a 32-core AVX2 machine it then kept 98.4%, so it was not only our 12 cores. The harm came in the clones' first second, before they had heard of a spend. A party now counts itself busy for two seconds after it starts, which costs the filling of a pool about as long. In a shortened form, run in turns on that machine, with the share of the fork's first 4.5 s that was in time:

| | Runs |
|---|---|
| `bb60105` | 47.7% and 60.6%; and 99.9% when the fork came 4 s late |
| Gentle from the start | 99.98% and 99.79%; and 76.7% while the host took away 60 s of CPU |

On the whole workload, in turns on that machine, `bb60105` failed three runs of three (94.4 to 99.0%) and `16b9aae` passed all three (99.998% or more).

### Resting before cores are short

Resting reacts to a wait, so it lets restocking take every core that is free. At `5b3bd8e` the independent check had one second go late (5.7% of a window), just as the last three parties came back from `kill-everything` on 12 cores. Two more runs of that fault did not reproduce it. But their profile showed the cores four fifths full for seconds on end, with six of them making nonces that nobody was waiting for. That leaves no margin for a slow moment, and the rests come only after requests have queued.

So we built the fixed cap that the first table rejects, though only while clients are served (`0270032`). A job for the reserve or an idle lane then rests for twice its own length.

| `kill-everything` at 10,000/s, 12 cores | Cores busy over an episode |
|---|---|
| Resting only, two runs | 42 to 45% |
| With the cap, one run | 33 to 34% |

At 30,000/s a burned pool of five million now takes about 30 s to come back. Since the failure was never reproduced, this removes a likely cause and proves nothing. [independent-check.md](runs/independent-check.md) has what the repeat found.

### One pacer

By `1aa62fc` the fixes above had made six urgencies, a seven-arm switch, four timers and a judge of crowding. Package `refill` replaces them with two rules. A lane whose traffic would empty it within 8 s is due, and the driest goes first. Everything else shares one budget: while clients are served, one job at a time, resting twice as long as it took.

Using each lane's rate in place of "active" is what removes the rest. A lane that was only touched has almost no rate, so it is not due. A job that waits for a core takes longer and so rests longer, which is what `crowding` was for.

We first compared old and new on four pinned cores of a machine at a load of 65. Both failed alike and the harness sent up to 500 ms late, so that showed nothing. So we used the simulator.

Each part was then switched off in turn ([the table](runs/failover-runs.md#each-part-of-the-pacer-switched-off)). The one that matters most keeps due lanes outside the budget: without it, 72% of requests were late at 180,000 a second on four parties, and with it none.

300,000/s on seven parties was in time in every row. Gone, with no request late for it: `crowding` and its two timers, the urgencies, and the guess of what one core makes. On one shared core the old code's p99 is a quarter lower.

Two wrong guesses:

- We first made a lane due at 2 s. A full lane lasts just over that at the peak, so replacing its spends came out of the budget, and on slow cores the reserve never refilled.
- Draws for due lanes changed nothing in the first four cases of that table, so we deleted them (`9f5463e`). The control experiment then failed: its unprotected build spent too few stored nonces to leak a share. The fifth is the case that we had left out.

We did not reproduce the dip at the start of overload that was seen at `0270032`, so we cannot say that this removes it. In that code a lane that had just taken load was topped up only by jobs that give way to all signing, until it was nearly empty. Now it is due at once.

## When three machines come back

### On one machine

`workloads/network/power-losses.json` with `--api sdk --connections 1` failed at 6b17abe on a quiet 32-core machine. Its
windows kept 100, 99.16, 99.98, **29.5**, 100, 99.40, 100 and 99.90%, and another run fell to 0.2%. The bad window follows
the return of three machines, not their loss.

A build that logged each node's state four times a second showed this, on a busy machine, from 28.0 s:

| Time | What happened |
|---|---|
| 28.7 s | 34 new lanes exist. They are nearer than the one old lane, so coordinators move to each as soon as it has one block, run it dry, and move on. One coordinator used up to 14 lanes in a quarter of a second. |
| 28.7 to 31 s | A lane that was touched and has nothing at hand is refilled outside the budget. Each of seven parties made 200,000 to 350,000 pairs a second, where four had made 30,000. |
| 30 s | The machine is full. Round trips within a site go from 7 to 70 ms, batches are hedged, and the SDK's retries multiply the load. |
| 31 s | A restarted coordinator has gone from 0 to 10,000 requests a second, mostly in two steps, with leases for none. |
| To the end | The harness sent 5 s late and never caught up, although the cluster refused almost nothing. Each SDK call queued for the load driver's lock, and the sender queued behind them. |

| Option | Result |
|---|---|
| Let a coordinator wait until it holds its idle leases of a lane | Not built. Those are two blocks, and say nothing of the party's shelf. |
| One flag for each party that is restocking | Not built. The four that stayed up have 19 new lanes each, so all seven would raise it. |
| Bound urgent refill by what was spent | Not built. It leaves the hopping, and risks a real burst. |
| Parties list each lane as young until it has held half its target. Leave the stocked lane once its latency passes 200 ms, or at its second failure. | On a full machine all lanes are that slow, so the rush began just when it hurt most: 150,000 to 250,000 pairs a second. |
| **The same, but leave it only if it is silent, 200 ms away, or 250 ms worse than the best lane** | Kept. In `TestAReturnStartsNoRushOfRefill` the parties make 811,000 pairs in two seconds, against 1,456,000 without it. The load and the budget explain 835,000. |

The price is time on the old lane: 18 s in the simulator, with 8 ms blocks, at 72 ms in place of 22 to 52. The cell also has only
four parties' capacity for that long. If four or more restart, every lane is young, and the rush can still happen.

Two smaller changes came with it. The SDK returns calls to a coordinator over as long as it was away, up to 3 s. The
harness hands the SDK's answers to its driver in lots. The effect of neither was measured alone.

[No run on one machine passed](runs/failover-runs.md#a-return-on-one-machine), and none had cores to spare.

### On separate machines

At 731019e, three machines that lost power kept 99.02% of their 10 s window in time, and their return kept **94.37%**. That was on
seven 4-core machines in three sites, with 1,500-byte packets and 0.1% loss, through the SDK. The last attempt had only
one crowded machine, where every cause looks like a shortage of cores.

This time a build logged, ten times a second, each coordinator's lanes, hedges and round trips, and each process's bytes by message type.
Every finding below was read from those logs. None had been guessed.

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

The first row was the real cost of a return: about two million commitments, which filled the links. With it mended, the window of a return went from 94.37% to 99.99% ([the runs](runs/failover-runs.md#traced-on-separate-machines)).

### Not built

| Option | Why not |
|---|---|
| Lease no idle lane, and fetch commitments in the failover | It adds a round trip of 70 ms to a failover that has about 20 to spare |
| Pace at the party, which knows its own link | A coordinator that restarts alone would still take 23 MB at once |
| Wait out a silence for as long as a resend takes on that link | It saves the far sites' hedges, but a party that really dies there would cost twice as many requests |
| One resend in 10,000 writes | Built. A clean link carried 1.107 times its payload, where its test allows 1.09. |
| Publish nothing extra to any party that is 67 ms late | Built (aee7716), and narrowed to outages: a party that only stalls should keep its results. It also failed the simulator's `jitter` and `flood-full-links`. Those cases are near their bars by chance, since over three seeds `jitter` gives 96 to 100% with or without it, against a bar of 99 on the first. |
| Widen a party's threads at the first burst, not at its next look at the load | At most 20 ms in the worst failovers, by estimate |

## What a failover still cost at 0.2.0

Three machines cost 1,200 to 4,500 late requests, where a window allows 3,000. About 400 were in flight at a dead coordinator with a dead member, and
are in doubt until it returns. About as many wait out that coordinator's ballot, as rule 13 demands. The rest is the backlog of about 150 ms, which the four
survivors take at once. The worst runs are those in which one of them is a slow machine, and its own delay passes 20 ms.

Calls in flight at a dead coordinator are late or in doubt whatever the client does: 55 to 90 ms of its traffic. A window that is judged for one
site alone allows 100 ms, so a site that is lost whole leaves almost no room.

Those calls in doubt are why [tries](tries.md) were built.

## More wrong guesses

- That any signature shows a coordinator to be well.
- That a refusal could be forgotten after a second. With longer pauses, six coordinators that refused all seemed hopeful in turn, and the seventh was never dialed.
- That the code would shrink. The calls' state machine and the padding went, but stripes and `OnTry` came, and it grew by about 250 lines.
- That a return was slow because of the new reserve's writes, or catching up on keys. Parties' own delays stayed near 10 ms while the round trips grew.
- That a lane's latency says whether another would be better.
- That the new lanes would be stocked in 15 s. The budget gives 41 blocks a second, and they need 608.
- That the return's cost was CPU. No machine was over 80% busy.
- That the independent check's worse result at d89950f was a regression in the coordinator. It could be, but the same code gave 94.37% and 99.60% for the same return, ten minutes apart.
