# Jobs across sites: one trip less, and the limit that distance sets

**Stands.** It changes the look of [job outcomes](job-outcomes.md), and replaces [the gateway's own window](where-jobs-wait.md#the-window).

## The problem

`machines-lose-power` as jobs is to keep 99% in 250 ms in every 10 s. Release 0.8.0 kept 56%. Witnessing the last commit then added a poll and a look to every job, and nobody had measured that across sites. **The bar is still missed, and distance alone forbids it.**

Runs are `scripts/bench-jobs.sh` with `--callers-at-sites`, on 24 threads that also hold PostgreSQL, its standby and the harness. V was 58 to 68 µs. Unless a row says otherwise, the load is the peak, cut to 24 s with one failure and 3,000 keys. A probe wrote the stages of one job in eight. Other work made the disk stall for up to 0.6 s, so later runs kept all files in RAM, and their syncs cost nothing.

## The limit

The database is at site a. Round trips are 20 ms from a to b, 50 from b to c, and 70 from a to c. A job's steps follow one another: the ID is stored before it is sent, the signature once two parties have synced it, and its commit is witnessed before the answer.

| Gateway | Two commits | Shares | Vote | Poll | Limit | 0.8.0's, with no poll | With a look too |
|---|---|---|---|---|---|---|---|
| Seven up: a | 0 | 20 | 20 | 20 | 60 | 40 | 60 |
| b | 40 | 20 | 20 | 20 | 100 | 80 | 120 |
| c | 140 | 50 | 50 | 50 | **290** | 240 | 360 |
| Three down: a | 0 | 70 | 0 | 70 | 140 | 70 | 140 |
| b | 40 | 70 | 20 | 50 | 180 | 130 | 200 |
| c | 140 | 70 | 50 | 70 | **330** | 260 | 400 |

Two sevenths of the callers are at c, so at most 71% can be in time. Through a gateway at a they would need 130 ms, and 210 with three down.

## Where the time goes

These are typical jobs while three machines are down, in ms from when the gateway read them. Each write is its wait and its transaction. Callers take about 15 ms more, and a batch waits for its slowest job.

| Build | Site | Whole | Slowest 1% | Room | First write | Batch | Shares | Vote and sync | Second write | Poll and look |
|---|---|---|---|---|---|---|---|---|---|---|
| `fb8e83db` | a | 141 | 188 | 0 | 22 | 8 | 84 | 7 | 19 | 0 |
| | b | 207 | 281 | 0 | 42 | 8 | 86 | 26 | 45 | 0 |
| | c | 401 | 560 | 0 | 112 | 5 | 92 | 58 | 133 | 0 |
| `da91c571`, on disk | a | 259 | 350 | 0 | 28 | 8 | 88 | 11 | 32 | 92 |
| | b | 350 | 471 | 0 | 58 | 8 | 89 | 30 | 57 | 108 |
| | c | 677 | 870 | 21 | 140 | 7 | 94 | 64 | 124 | 228 |
| Now | a | 198 | 244 | 0 | 11 | 5 | 84 | 9 | 12 | 76 |
| | b | 258 | 337 | 0 | 39 | 8 | 85 | 28 | 41 | 57 |
| | c | 492 | 683 | 0 | 109 | 8 | 87 | 59 | 122 | 106 |

So each site is within 1.5 times its limit, and jobs mostly wait for distance. A transaction at b takes 32 ms, which is 12 beyond its trip, for 180 rows. One at c takes 100 for 480, since four connections allow no smaller ones. Nodes, database and harness keep 16 threads busy. The slowest jobs met a slow transaction, or were repeats that waited for another gateway's ballot.

## What changed

**Every transaction says how far each writer has come.** The look had to follow the poll, since only the poll says which marks to seek. But a mark reaches a gateway sooner from the database than by way of its writer and a party. So a poll is settled by any one transaction that has found all its marks, even while it is under way. The proof is the same: one copy has this gateway's marks and all that the poll heard. A gateway that has no such transaction puts a look in the commits' queue, and the looks' own queue has gone. A transaction now seeks every known mark, and not only the new ones.

**Where the parties are far, jobs wait less for company.** A poll that a job awaits leaves at once, and the gaps between commits are a quarter as long. That costs PostgreSQL about 5% more, so it is not done among twelve gateways or more. A distant store's transactions are also spaced evenly. They used to leave together, and the next then waited for a whole trip.

| Change, at half of the peak, on disk | Whole at a, b and c | Poll and look | Both writes |
|---|---|---|---|
| None, at the peak | 259, 350, 677 | 92, 108, 228 | 60, 115, 264 |
| Transactions settle polls | 215, 262, 495 | 83, 64, 95 | 41, 86, 249 |
| Also less waiting for company | 198, 255, 489 | 76, 56, 85 | 25, 81, 241 |

Even spacing was not timed by itself.

| Run | Worst 10 s, % | From 10 to 20 s | Unsigned | Cores withheld |
|---|---|---|---|---|
| `fb8e83db` | 38.9, at the start | 68.1 | 1,220 | 0.4 |
| `da91c571`, on disk | 4.2 | 5.2 | 30,032 | 1.8 |
| `da91c571`, while other work took 13 threads | 0 | 0 | 121,061 | 0.4 |
| `da91c571`, on disk, at 0.3 of the peak | 42.4 | 42.4 | 0 | 0.2 |
| An early form, with syncs of 223 ms | 1.4 | 22.9 | 2,753 | 0.8 |
| Three forms that refused too much (below) | 32.2; 36.6; 15.2 | 38.0; 41.7; 19.1 | 2,099; 30,587; 298 | 0.2; 0.3; 0.1 |
| Now, before the coordinators had the limit | 37.8 | 41.7 | 0 | 0.1 |
| Now | 42.1 | 42.2 | 0 | 0.1 |
| The whole 70 s, with 6,000 keys: `fb8e83db` | 9.2 | 57.9 | 4,027 | 2.3 |
| The same, now | **1.3** | 16.3 | 5,727 | 2.1 |

In those last two the cores were full. The new build kept 13% of all its jobs in time, and 0.8.0 kept 39%. PostgreSQL took 174 µs a job against 101, and more as its table grew.

## What stands in the way

**With three down, site b was in time with 0.8.0, and is 20 ms late with the poll.** That is the price of [the last commit](job-outcomes.md#the-last-commit). None of these was built.

| Option | Saves at a, b and c | Catch |
|---|---|---|
| Sign while the name is bound | 11, 39, 109 | The parties would sign repeats, conflicts and jobs that are `never_signed`. |
| Store the signature beside its vote | 9, 28, 59 | Another gateway could give one that no party has synced, or that lost the vote for its ID. |
| Show a commit's mark while it runs, with its signatures, so that another gateway can finish it | 12, 41, 106 | The parties would keep a second log of every signature. |
| Let the two nearest parties witness, as in a narrowed vote | 70, 30, 20 | A site loses them with its gateway. Other jobs could then replace no ID until they were back. |
| Several transactions at once on each connection | 0, 15, 60 | Each failure leaves more commits in doubt. |
| A far gateway passes its jobs to one beside the database | About 220 at c | Gateways have no links. Callers can name that gateway themselves, and with three down it would still take them 270 ms. |

## Overload

Jobs have the coordinators' `admit.Limit` and door, in front of the store. A job holds its room until it is answered. Its trips are three of the quickest writes, and two and a half times the coordinator's floor.

The load was `peak.json` in batches. It rose to 75,000 a second, fell back, and leapt to 156,000 for 8 s.

| Build | In time, of the run's capacity | That capacity | PostgreSQL's µs | Cores withheld |
|---|---|---|---|---|
| `fb8e83db` | 73.2% | 67,160 | 77 | 0.1 |
| The first form, on disk | 54.4% | 31,112 | 144 | 5.5 |
| With 48 ms more in its trips, for company | 74.4% | 51,108 | 120 | 0.3 |
| With 32 | 81.6% | 48,930 | 122 | 0.8 |
| With 32, and more of the floor in its trips, which load had lengthened | 39.3% | 50,468 | 124 | 1.4 |
| **Now,** with none | 67.3%; 74.6% | 52,461; 49,720 | 121; 117 | 1.3; 0.8 |

The bar is 80%. In the last run 99% of the jobs that were begun were in time, but refusing the others took cores from them. **Capacity is a quarter lower than 0.8.0's,** since the cores are full and every job now has a twin with its indexes.

### Wrong guesses

- That a refusal need teach nothing, if time does. Behind a door that refuses promptly, two rows in three were then wasted. So the coordinator's refusal for want of room counts as lateness, and no other does.
- That two limits could stand in a row. Jobs reach the coordinator in lumps, as their commits end. Its door trimmed those, the gateway's limit fell, and so did the coordinator's, until a gateway held 60 jobs. A job now waits at that door as in a burst.
- That a far gateway's writes take twice the quickest. They also wait for a connection. That passed for a queue, and site c refused half of its load for good.
- That the quickest write could be learned anew whenever the load was light. The second order of a leap had already waited for the first.
- That a poll's own time shows distance. So does a starved machine's, where hurrying adds work.
