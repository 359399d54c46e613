# Failing over across sites

The bar: at 30,000 signatures a second over three sites, every 30 s window keeps 99% within 250 ms, and signing never stops for 300 ms. The setup is in docs/performance-sites.md.

We expected the first runs on separate machines to fail, because the same workloads had failed on one machine. They passed at `505f7a2`, unchanged. That one machine had been running at a load of 100 to 400, so its failures had said little about the design.

## Two triple power losses

| Commit | How the machines die | Worst window | Longest gap |
|---|---|---|---|
| `505f7a2` | Processes vanish, and the machine answers with resets | 99.49% | 251 ms |
| `505f7a2` | Cut off first, so nothing answers | 99.73% | 186 ms |
| `9e19a30` | Cut off first | 99.66% | 211 ms |
| `189b120` | Cut off first | 99.46% | 152 ms |

We guessed that silence would be the harder case. It was not: a coordinator acts on a late heartbeat either way. The gap is that wait plus one batch on a lane 70 ms wide, so there is little room under 300 ms for sites further apart.

Recovery is paid for in nonces. These runs made 6.1 to 6.4 for each share, against 1.02 all up, since every restart burns lanes and two at once burn the reserves.

## The one failed window

At `e35bad6`, the window with a killed western coordinator kept 98.06%. The kill was not the cause. Three seconds after it, the two central coordinators refused 8,510 requests and the others none. They share a machine. Its once-a-second reading, from a third process, came 94 ms late just then instead of 10, and each coordinator's CPU time rose by about a fifth at an even load. We read that as the host starving the machine.

Each of the two had also hedged about 12,000 requests in the run, twice as many as the others. When the delay is the coordinator's own, every link looks late, and a hedge throws away shares that are already in the socket. So `8df1f7e` hedges an overdue batch only while four links are punctual. A batch whose member is gone is still hedged at once.

The same faults then passed twice. That does not prove the fix, because we did not reproduce the starvation.

## The first second

A step from idle to 30,000/s refused 600 to 2,900 requests at about 0.7 s, and failed a 9.5 s window with 98.81%. A western coordinator needs 320 requests in flight and started with a window of 512, so one slow first batch could leave it below its load for long enough to shed.

| | Refused | First 9.5 s |
|---|---|---|
| Window of 512 | 1,154 | 98.81% |
| Plus 40 for each millisecond of the lane's trips (`d82cb49`) | 0 | 99.33% |

Most of the refusals went, but that second's p99 stayed at 400 to 700 ms. We had guessed at cold coordinators: one thread, two blocks leased, a small window. `ss -ti` on the western machine, ten times a second, showed something else. Batches sat unsent behind a *receive* window of 80 KB, for 250 to 380 ms in all.

| Step from idle, on new coordinators | p99 of the first second |
|---|---|
| 30,000/s through the harness's tap | 467 ms |
| The same with no tap | 52 and 150 ms |
| The tap warms its onward connections (`8cb2d84`) | 141, 174, 195 and 438 ms |

So the harness was the first cause: a coordinator warmed its connection as far as the tap, and no further. The same would happen behind any TCP proxy, such as an enclave's, and there the proxy must do the warming.

The spread in the last row was the second cause, and it was the product's. After 600 KB of padding, many far links still had a window of 120 KB. Linux grows a receive buffer when more is read in one round trip than ever before, and padding that is sized to fit the window seldom manages that. `SO_RCVBUF` is capped at 208 KiB for an ordinary user, and padding past the window would hold up receipts. A low-water mark of 2 MiB, set and at once cleared, makes the kernel grow the buffer.

| Step from idle to 150,000/s | Refused | p99 of the first second |
|---|---|---|
| Padding alone | 10,179 and 16,090 | missed |
| With the buffer grown first | 0 | 303 ms |

## A party and its coordinator together

`lost-machine.json` kills both, twice. At first 263 of 1.8 million requests timed out. They were the batches in flight: three members kept their shares, the fourth was dead, and rule 13 can then neither rebuild the signature nor make another. The takeover polled the dead seat until the deadline and said `retry`, and would have gone on so until that party came back.

No choice of ours gets these a signature. What we could choose was the refusal.

| The missing member | Answer | Why |
|---|---|---|
| Hung up, and no other party reaches it | `outcome_unknown` at once | Its seat has almost surely ended |
| Has fallen silent | `retry` at once | After a cut or a pause it brings the fourth share |
| Has been silent for 30 s | `outcome_unknown` | The caller has waited enough |

That left 14 to 44 timeouts, all at western coordinators, whose takeover was followed by a second round to look for stored results. The takeover's replies already carry those (`2b229f9`). Then none was left. Four runs ended 148 to 257 requests as `outcome_unknown`, 0.8 to 1.4 in 10,000: about 25 ms of the dead coordinator's load each time.

We expected to cut that fourfold by having members release nothing once their coordinator's link is down (`8b5e756`). Ten kills gave 152 with it and 214 without, one run each, which is within the noise of where a kill falls in a batch. A killed process seems to close its sockets too late for it, and a silent loss never does. It stays because it costs nothing. Avoiding the co-located party was not built: a coordinator cannot know which one shares its fate. Paxos has no such doubt, and lost on latency.

## Silent cuts between parties

The independent check broke the 250 ms promise with cuts that no coordinator could see. Each is now a scenario in `internal/sim/cuts_test.go`; the times are simulated.

| Cut | Slowest request | Cause | Now |
|---|---|---|---|
| Three parties from four, so that one lane of 35 works | 550 ms | Parties beat each other every 200 ms, and reported lag inside a round trip, where it counted half. The coordinator tried lanes blind. | 110 ms: beats every 50 ms, with lag reported apart (`d3f24e9`) |
| Three parties freeze, soon after the last good lane had failed | 349 ms | Its old grudge outweighed the others' silence | 110 ms: past 45 ms, silence costs 22 times its length (`90cb41f`) |
| One good lane, and some requests that it refuses | Whole seconds with nothing signed | Those tried cut lanes, which were only dear, and each failure was held against the good lane's members | A lane with an unreported link is unusable (`28eaa09`) |

The second of those cures was not enough. With cut after cut for three minutes, the check broke the promise again (1.48% late). It looked like a slow search among 35 lanes, which depended on their order. A log of every lane's cost showed that the coordinator knew which were cut within 130 ms. But a few requests can use no good lane, and each cut lane that they failed on was held against its members. After a few cuts the good lane carried 1 to 3 s of grudges, more than a cut lane's silence. And at 600 ms, when parties stop reporting a silent link, that lane looked sound until the next tick.

Now 70 ms of silence outweighs any grudge, a failure that silence explains is not held against parties, and a missing report counts as silence. The same run then had none of 43,718 late. We did not cap grudges instead, because they must still rank the lanes of a liar, who is never silent. Our mistake had been to put an old suspicion and a present fact on one scale, and then to tune the slope.

The same check found IDs that got `retry` for ten minutes: raced with two messages, they had under four seats left for either. Our first fix wanted two rival seats, so that one liar could not end a request. That left 64 of 5,645, and bought nothing, since a liar can already say that its seat is closed. One rival now suffices, unless it is a member of an attempt on this very message, which proves it a liar. We first answered `id_conflict`, and once in 3.1 million that was false: a seat that had only been sent the changed message outlived the four that signed the real one. A finding now says whether the seat holds a share or a result for its rival, and without one the answer is `outcome_unknown`.

## A failure of the test

One run of `too-few` failed its first window with 97.2%, because the cut that was due at 10 s was made at 9.3 s, inside the window. Made no earlier than 10 s, with the workload unchanged, it passed, as it had before.

## Stalls after a power loss on all seven

`too-few` failed its last window on a cell whose quotas were full: 95.99% at `56191d2`, 97.30% at `5b3bd8e` and 97.72% at `0270032`. On a new cell it kept 100% at the last two. Signing stalled for 300 to 500 ms about every 2.1 s.

We suspected `fsync`, behind the rebuilding of the reserves. Probes on the signers saw no sync and no wake-up over 60 ms. But a coordinator's round trips to all seven rose together, and only after the first of four power losses, the one that freed gigabytes of page cache.

So we took two machines with no oncesig, wrote 5 GB on one, cut its power, and timed a one-byte TCP echo. It stalled for 60 to 70 ms at a time, every 2.1 s for 20 s, and otherwise took under 8 ms. The period is that at which Linux reports free pages to its host, which we take to be the cause. With all seven in step, no lane was free of it. The workload is unchanged, and both runs are reported.

## Two sets of machines

The one-cell workloads ran once at `5b3bd8e`, and 40 minutes later on other machines at `0270032`. The only change between them paces the restocking of the reserve and idle lanes.

| | `5b3bd8e` | `0270032` |
|---|---|---|
| All up: p99, worst window, answers after a second | 78 ms, 100%, 0 | 89 ms, 99.52%, 488 |
| Three down: p99, worst window | 123 ms, 100% | 122 ms, 99.58% |
| The same on 2-core signers | 126 ms, 100% | 129 ms, 98.88% |
| Power losses: gap, worst window, answers after a second | 144 ms, 99.90%, 0 | 207 ms, 99.72%, 1 |
| Network faults: worst window | 99.97% | 99.54% |
| A flooded coordinator: answers after a second | 0 | 27,657 |
| A client beside floods: worst window | 99.35% | 97.70% |
| `rising`, 4-core: the worst second once refusals begin | 211,000/s | 99,000/s |
| The same on 2-core signers | 103,000/s | 5,000/s |

We did not separate the commit from the machines. Some things point to the machines. The stalls also came with three parties down, where no reserve is made. The late answers with all up were signatures, not refusals, so the time was lost where no coordinator's deadline counted it. But both sets lost about the same small time to their hosts, and the dip as overload begins came in both `rising` runs of the later commit and in neither of the earlier. Running the two commits side by side would settle it.

For the record, ten minutes at `9e19a30` had a p99 of 91 ms with all up and 131 ms with three down, at 173 and 164 µs a signature.
