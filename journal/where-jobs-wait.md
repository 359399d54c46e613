# Where a job's time goes, and a window that goes by all of it

**Stands,** but for the window, which has [given way to the coordinators' limit](jobs-across-sites.md#overload). It changes the commits' pace of [faster jobs](faster-jobs.md).

## The problem

Jobs collapsed under overload and with many gateways, and nobody had traced either. `job-phases.patch` has one job in eight note when it reached each phase. Its script also samples each thread's time on a core and in the run queue, and what PostgreSQL's backends wait for. It was written before gateways had `Server-Timing`, which does not tell a write's wait from its commit.

Every run is `scripts/bench-jobs.sh` on 32 threads of an EPYC, where V was 80 to 90 µs. They hold seven parties, the gateways, PostgreSQL, its synchronous standby and the harness. Loads are `peak.json` for 10 s, with pools of a million, and 20,000 keys for batches. A row is one run unless it says otherwise.

## Where the time went

Times are in ms, from a job's being read to its answer. "Typical" is the mean of the middle tenth of new jobs, after the first two seconds. Each write is its wait for a transaction, and then that transaction. The witness's poll ended before the signature in every row.

| A second, at `d7713af5` | | Whole | Room | First write | Parties | Second write | Cores: running, and queued |
|---|---|---|---|---|---|---|---|
| 600 single | Typical | 30 | 0 | 3 + 4 | 16 | 3 + 4 | |
| | Slowest 1% | 49 | 0 | 5 + 5 | 25 | 6 + 7 | |
| 30,000 single | Typical | 101 | 1 | 9 + 13 | 52 | 9 + 16 | Gateways 5.5, 7; parties 7.5, 7; database 3.6, 1; harness 6.8, 13 |
| | Slowest 1% | 187 | 2 | 12 + 29 | 100 | 14 + 30 | |
| 60,000 in batches | Typical | 297 | 13 | 10 + 37 | **186** | 12 + 38 | 5.2, 11; 10.5, 16; 5.6, 1; 4.3, 17 |
| | Slowest 1% | 693 | 21 | 59 + 266 | 205 | 21 + 121 | |
| 120,000 in batches | Typical | 310 | 18 | 10 + 44 | **187** | 12 + 38 | 5.6, 12; 9.5, 16; 5.8, 1; 5.0, 16 |
| | Slowest 1% | 685 | 35 | 10 + 185 | 297 | 22 + 135 | |
| 3,000 through 100 gateways | Typical | 385 | 0 | 38 + 9 | **297** | 32 + 9 | 11.3, 74; 4.2, 15; 4.5, 1; 4.7, 27 |
| | Slowest 1% | 691 | 0 | 47 + 8 | 578 | 47 + 10 | |

**The limit** is about 11 ms: two commits of 4, and 3 for a signature in an idle cluster. In CPU it is about 190 µs: the nodes' roofline of 1.66 V, and 41 µs for the bare statements. The peak now takes 80 ms and 490 µs. Three waits for company, of about 10 ms each, are the price of that CPU. Batches take 370 µs.

- **The machine was computing, and not waiting for disks.** At 60,000 a second, 25 threads ran and 45 waited for a core. Of PostgreSQL's seven active backends, 4.5 were computing, 1.9 waited for the standby, and 0.5 to extend a file.
- **The slowest were slow in every phase at once,** which is the run queue again.
- **An overload stood at the parties.** The coordinator lets a batch queue for 60 ms or more, and its door refuses only a line that has stood for 200. That suits a request ID, but a job also has 100 ms of writes. The window saw only the first write and the door's refusals, so it held every job just past the promise.
- **A hundred gateways were late in signing,** and not at the database, which we had blamed. [Their batches are now spaced more widely](rounds.md).

## The window

| What moves it | Result |
|---|---|
| The first write's time, and the door's refusals | On six cores at 21,000 a second, 1,500 a second were in time, of 9,000 signed. |
| The whole time, against 175 ms, or the quickest job since the load was light and 83 more | 5,500 to 7,000. A window that is squeezed looks light, and takes the others' queue for its distance, so the aim crept up to 250. |
| The same, but the quickest is forgotten only once the window has collapsed | 41,000 of 120,000 on 32 threads. Across sites it refused over a third of the load, since the far gateways never learnt their distance from the database. |
| Only what is plainly a queue: the door, and the writes beyond their quickest | 1,000 on six cores. The door stayed short while batches took 240 ms. It had needed no word from the coordinator. |
| **The whole time, against 167 ms, or three of the quickest writes, the parties' floor and 83 more** | Chosen. 6,300 on six cores, and see below. |

The floor is what the coordinator puts down to distance, losses and slow disks. A job's time in a batch that was given up is excused too. A gateway that is refusing nobody allows 42 ms more, since a load that fits is better late by a little than refused. Lateness counts four times as much as earliness, so few jobs are past the aim.

`TestAnOverloadIsRefusedThoughTheDoorIsPatient` had none in time with the earlier window. Its first form passed with both, since its door refused just soon enough.

**What it costs.** Jobs that stay late for a reason that the coordinator does not know, such as a starved host, are refused down to 128 at a time for each gateway. They used to be signed late. A floor under the rate would mend that, and was not built.

| 120,000 in batches, three runs in turns | Signed a second | In time, a second | Of those signed | Rows left unsigned |
|---|---|---|---|---|
| `d7713af5` | 41,770, 48,578, 53,298 | 3,600, 3,700, 4,100 | 8 to 9% | 15 to 19% |
| Now | 47,212, 52,274, 53,647 | 38,500, 43,500, 43,200 | 82, 83, 81% | None |

That is 2.3 times what the machine can do, and the later commit has other work too. With only the third row's window and a first form of the pace, one run each gave 2,800 and 41,100 in time.

## The commits' pace

`perf` found no hot spot in a commit. One with a single job takes 0.8 ms of PostgreSQL, of which running its twelve statements is 0.3, and starting them 0.2. A hundred marks add 0.7 ms. A job takes 60 µs more, nearly half of it in B-trees. So we changed how often gateways commit, and no SQL.

| A gateway waits, for n others | At 600 a second: commits; PostgreSQL's cores; median ms |
|---|---|
| n ms | 823; 1.36; 32 |
| 7 ms times the root of n | 384; 0.71; 43 |
| **12 ms times the root, up to 50; less after a large transaction** | 230; 0.49; 55 on six cores, and 74 with the wider batches |

The first two rows, like the 600 above, may have shared the machine with a run that had hung.

## After

| A second | | Whole | Room | First write | Parties | Second write | In time |
|---|---|---|---|---|---|---|---|
| 30,000 single, through kills, 30 s | Typical | 80 | 1 | 12 + 12 | 32 | 8 + 15 | 99.89% in the worst 10 s |
| | Slowest 1% | 183 | 2 | 15 + 35 | 85 | 14 + 33 | |
| 120,000 in batches | Typical | 174 | 15 | 10 + 30 | 80 | 8 + 31 | As above |
| | Slowest 1% | 302 | 47 | 11 + 40 | 139 | 9 + 56 | |
| 3,000 through 100 gateways | Typical | 129 | 0 | 23 + 7 | 69 | 23 + 7 | 98.05%, all late in the first two seconds |
| | Slowest 1% | 213 | 0 | 41 + 8 | 112 | 44 + 8 | |
| The same through PgBouncer, with 21 connections | Typical | 122 | 0 | 17 + 7 | 70 | 20 + 7 | 99.84% |

A last set had one run of each, on a host that withheld more CPU. The harness had hung through 30 gateways, because it ran out of descriptors and then waited for a live node to end.

| A second | Withheld, s | Result |
|---|---|---|
| 30,000 single jobs | 48, with the next row | **61% in time, and an eighth refused by the window.** Typically 172 = 6, 14 + 23, 88, 13 + 27. Nodes took 498 µs. Earlier runs had 99% with 31 and 38 s withheld over three loads. Whether the host, the window or other changes did it is not traced. |
| The same as request IDs | | 100%, a median of 37 ms, and 364 µs. So a job cost 1.37 times as much here, and 1.09 times in the run through kills. |
| 60,000 in batches | 22, with the next row | 45,700 signed, and 62% in time |
| 156,000, which is three times the most | | 40,500 signed, and 28,100 in time: **54% of that most.** The harness and the refusals take cores from signing. |
| 30,000 single jobs through 30 gateways | 9 | **13% in time,** 14,200 signed, and 22,304 answers after a second. Gateways took 613 µs a job, and 35 of their threads waited for cores. The harness's sessions dial anew for calls that overlap, which we suspect and did not show. |
| `machines-lose-power` | 530 | 1.7% in the worst 10 s, which compares nothing. At a tenth of the load on six cores, 69% were in time with three machines down. |
| Twenty million rows beside a prune | | No result in 280 s, which includes filling and copying the table. The store alone took 13% longer for a batch at 2.4 million rows than at none. |

### Through kills, in turns

`scripts/bench-jobs.sh workloads/speed/jobs-through-kills.json --api json`, with the seconds of CPU that the host withheld in brackets. The figure is the worst 10 s.

| Build | 30 s, in turns | 20 s, in turns |
|---|---|---|
| `d7713af5`, before this window | 55.47 (32), 99.97 (8), 98.64 (28) | |
| `089ed8f6`, with it | 99.09 (11), 86.78 (62), 62.03 (193) | No result (1,112), failed (71), 99.86 (10) |
| That, and [a first 250 ms of lateness shrinks nothing](where-jobs-wait-one-pause.patch) | | 68.21 (68), 94.13 (46), 99.72 (2) |

Every run with 11 s or less withheld passed, and every run with 28 or more failed, whatever the build. On a quiet host the kill made 85 jobs late before, and 2,729 and 430 since, so we thought that something had got worse. We guessed that the window takes the failover for a queue. The patch showed no gain (842 late), and its test passes without it, so the guess is unproven. In the run with 68 s withheld the window refused 63,000 jobs, from the second second on.

**Three more runs of each, in turns and of the whole 40 s, showed no regression.** They also sampled the withheld CPU in each second.

| Build | Worst 10 s, % (withheld, s) | Late at the kill | Late in all | Refused |
|---|---|---|---|---|
| `d7713af5` | 97.32 (23), 99.965 (4), 99.944 (5) | 1,148; 104; 169 | 9,868; 113; 172 | 29, 25, 32 |
| `408e4cc1` | 98.99 (11), 99.943 (3), 99.939 (5) | 183; 171; 28 | 3,204; 184; 212 | 32, 27, 29 |

In every second with over 200 late jobs, the host withheld 0.4 s or more. So the window stays. Both misses came four seconds after the return, when 6,568 and 2,471 jobs were late in one second. That spell is in both builds, and is not traced.

## What stands in the way

- **60,000 a second needs more than this machine.** It signs about 52,000 with 15 cores of nodes, 5 of PostgreSQL and 5 of the harness, while 33 more threads wait. [On separate machines](runs/cells-on-separate-machines.md) the store bound it at 28,000 to 51,000, and at less as the table grew, with half of PostgreSQL's cores idle. That is not traced. One connection writes about 9,000 jobs a second.
- **A gateway 70 ms from its database cannot be in time.** Two commits take 140 ms, and its site's signature 128. In `machines-lose-power` that is two sevenths of the callers. Its p99 of 20 s was the harness asking again, after the load, for jobs that had been refused. Answers that took over a second had left the gateway at 950 ms, so jobs now give up at 880.
- **With a hundred gateways, each reply of a party has a hundred marks,** and PostgreSQL takes 2.5 ms a commit. Three backends are then asleep in the check of the standbys, which waits for others' commits too.

## What we left

- **The second commit still waits for the parties' disks.** With the signature as soon as it is chosen, a repeat at another gateway could give one that no party had synced. To close that, each repeat would need a poll and a second commit, to save one sync. So `Call.Early` went.
- **A file still takes four syncs.** Checking our own sums in the journal would make three safe for gateways, but `sqlite3` could roll a torn page back. Truncating the journal would pass the test, and cost a real disk more flushes.
- **`sqlstore` takes two trips for a new job, and still misses a snapshot that is restored in place.** Gateways' jobs now take approvals, so nobody needs it for that.
