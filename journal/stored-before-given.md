# Give no signature until two parties have synced it

**Stands.** It is rule 30. But [one log](one-log.md) has replaced the sync of each stamp's file.

## The problem

A coordinator answered as it published. [Orphans](orphans.md) and [custody](custody.md) each closed one window in which the signature could then be lost, and model testers found five more. Rule 30 closes the cause.

## How the coordinator learns what is synced

| Option | Verdict |
|---|---|
| Ask about one signature of each batch, as before | A party judges each row, so a sample spoke for rows that it had dropped. |
| Ask about every signature | Seven questions for each, and a poll until the sync has ended. It remains as the fallback. |
| **Each party answers a publication with a bit for each row** | Kept. It is one small message for each publication, and it changes the wire. |

The marks for strays, which patched the sample, are deleted. Orphans and the SDK's custody stay: the first spares a retry `outcome_unknown`, and the second gets a signature from two copies to four.

## Where a party syncs

| Option | Verdict |
|---|---|
| The sweeper syncs on demand | Two jobs in turn, and a failed sync cannot be repeated, since the kernel may have dropped the pages. |
| One log for all stamps | One sync for a round in place of seven, but a new stored format. Not built. |
| **The writer syncs each stamp's log as it appends** | Kept. Written then means synced, and a failed sync is a failed write, which goes again into a new file. |

Keys and messages are still synced once a second, so a power cut can cost a lookup by ID its message.

## What the SDK does

It returns an offer on the word `synced`, which has a batch of its own. If that is overdue by a round trip and the failover time, it hands the signature over while it goes on listening. A wrong guess thus costs a verification and no time.

## The trap

A coordinator keeps the try of a request that it refused, so that the caller's retry can replace it. A published try must not be kept: the next would find four free seats, and sign again. `TestATryThatWasPublishedIsNeverFollowed` catches that break, and `TestTwoPartiesHaveSyncedWhatIsGiven` an acknowledgement that comes before the sync.

## The cost

c0fd6de and 40d7f10b ran in turns, three times each, on one 32-core AMD EPYC with AVX2. Each had its own harness and SDK. Keys were skewed, every signature was verified, and no safety check failed. The difference is that of every fix between the two commits, not of rule 30 alone.

| `bin/oncesig-harness run workloads/peak.json --connections 1 --seconds 20` | c0fd6de | 40d7f10b |
|---|---|---|
| p50, ms | 23.8, 22.3, 22.0 | 26.4, 27.4, 28.4 |
| p99, ms | 62, 34, 34 | 41, 53, 46 |
| CPU for a signature, µs | 231, 205, 199 | 259, 267, 280 |
| The same, in V | 2.73, 2.98, 3.14 | 3.83, 3.77, 3.76 |
| In time, in the worst 10 s | 100% in all | 100% in all |
| Seconds that the cores waited for their host | 31, 0, 0 | 1, 1, 2 |

| `bin/oncesig-harness run workloads/network/machines-lose-power.json` | c0fd6de | 40d7f10b |
|---|---|---|
| SDK first tries in time, in the worst 10 s | 98.94, 99.23, 99.50% | 94.87, 94.85, 98.10% |
| The same for its retries | 98.52, 98.94, 99.25% | 96.83, 97.02, 98.66% |
| The same for JSON calls | 99.05, 99.15, 99.17% | 95.32, 97.91, 98.32% |
| Unsigned, of 2.1 million | 14, 19, 14 | 27, 16, 16 |
| p50, ms | 101, 100, 100 | 120, 119, 116 |
| p99, ms | 186, 166, 162 | 252, 274, 223 |
| CPU for a signature, µs | 307, 292, 293 | 399, 400, 388 |
| The same, in V | 3.56, 3.96, 3.87 | 4.86, 4.95, 4.87 |
| Seconds that the cores waited for their host | 14, 3, 3 | 14, 5, 4 |

By the medians, a signature at the peak takes 5 ms longer and 30% more CPU. Across sites, through the SDK and with power losses, it takes 18 ms longer and 36% more CPU. In V, both rises are just over a quarter.

All six runs with power losses missed the workload's bars of 99.7% and five unsigned. The first tries of c0fd6de kept the promised 99% in two runs of three, and those of 40d7f10b in none.

### When the rule was first built

`bin/oncesig-harness run workloads/peak.json --connections 1 --seconds 20` ran on one 32-core machine, for c0fd6de and efd53fa in turns. Keys were skewed, and every signature was verified. All seven parties shared one disk.

| | c0fd6de | With rule 30 |
|---|---|---|
| p50, ms | 24.3, 29.4, 23.8 | 30.5, 33.8, 31.0 |
| p99, ms | 38.4, over 250, 37.4 | 44.5, 73.7, 45.6 |
| CPU for a signature, in V | 2.66, 2.87, 2.96 | 3.07, 3.08, 3.44 |
| In time, in the worst 10 s | 100%, 91.7%, 100% | 100% in all |

The host withheld much CPU during the second run of c0fd6de. So the rule costs about 7 ms, and about a seventh more CPU, nearly all at the parties. These callers bring no tries, and the SDK's second round trip comes on top.

`bin/oncesig-harness run workloads/network/machines-freeze.json --seconds 32` ran in the same way, for c0fd6de and 6ce7311. It sends the peak through the SDK across three sites, and freezes three machines for 12 s.

| | c0fd6de | With rule 30 |
|---|---|---|
| p50, ms | 745, 94, 90 | 139, 119, 152 |
| p99, ms | 28,312, 172, 164 | 319, 223, 426 |
| CPU for a signature, in V | 3.99, 3.75, 3.62 | 4.38, 4.02, 4.14 |
| First tries in time, in the worst 10 s | 0.01%, 99.55%, 99.70% | 92.03%, 98.56%, 57.83% |
| Seconds that the cores waited for their host | 602, 131, 113 | 171, 27, 135 |

No run of either met the workload's bar of 99.7%, and the host starved the first. But even its quietest run with rule 30 missed the promised 99%, which c0fd6de kept in two of three. The rule adds 25 ms or more to the median here, and so takes most of the room that failover had. [Most of that was waiting](bugs/second-trip-makes-far-calls-late.md), and has since been removed.

In the simulator, 26 of the 29 timed cases still meet their bars. The others are open bugs: [two for the second trip](bugs/second-trip-makes-far-calls-late.md), and [one for the second sync](bugs/second-sync-slows-slow-disks.md).

The stronger form, in which four parties hold the signature too, was to be kept only if no timed case then failed. This form already fails three, and that one adds the lane's whole round trip to every call, so we did not build it.

## A wrong guess

We meant the SDK to forget a signature at two copies. But the nearest two parties share the coordinator's site, and may die with it. The signature is then safe and out of reach, so the SDK still keeps it until four have it.

## As built

If two replies have not come after about 300 ms, the coordinator publishes the signature again and asks every party whether it has it. A signature that is found at a party, and that fewer than two call synced, is treated in the same way.

If one party has it and the others do not store it, as under a closed stamp, the coordinator has that party send them copies. They are the same as those that [refill a new disk](../docs/operate/routine.md#a-new-or-old-disk). A copy changes no seat, and vouches for no lookup by ID alone. It shows that two parties have synced the signature. A party may have several under one name, and shows the first. If the coordinator disputes that, the party verifies them, and shows a valid one or answers as though it had none.

A stream hears that a signature is `stored` once four parties have synced it. For the first half second that word also waits for every other party that is on time, since a lookup by ID must still find four copies after some parties have failed.
