# The parties witness the job store, in a poll beside the spend

**Stands,** but a job now waits for a poll [after its last commit](job-outcomes.md). How marks travel and are synced has [since changed](faster-jobs.md#the-witness).

## The problem

A job has one signature only while its store keeps its commits. Up to 0.7.0 a gateway guessed at that: a note of its last commit, PostgreSQL's timeline and address, and files' birth times. Each guess had a hole or a false alarm. [An old primary with a second standby](bugs/old-primary-with-second-standby-signs-again.md) and [a snapshot of store and gateways](bugs/job-store-restored-with-no-witness.md) both signed jobs again, while a planned switchover or a moved file stopped them all. Nothing beside the store can tell such a snapshot from a power cut. The parties can, as they do for each other's disks. Rule 40 is the result, and [the store's half](job-store-layout.md) has its own entry.

## Options

| Option | Verdict |
|---|---|
| One counter or chain for a namespace | All gateways would take turns at one row, through the standby's trip. |
| The store numbers the marks | The model breaks it: commits whose replies were lost take a stale copy past the mark. |
| The place in PostgreSQL's log | Any other writer takes a copy past it. |
| Marks inside the spend, and in the party's log with the claim | This was the plan. It saves a message and a sync at each party. But cancels, lookups and repeats have no spend, a batch mixes stores and clients, and every path of hedges and takeovers would have to carry them. Not built. |
| **A poll of its own, beside the spend** | The proof needs only that two polls share a party. The signing path is untouched, a cluster with no store sends nothing outside a succession, and the poll's one trip runs beside the signature's 2.5. |
| A poll after the outcome's commit too, before the answer | It would narrow the last limit below, for one more trip in every job. The mark goes out at once instead, and at a stop. |
| A random key, kept in the store | A copy from before the migration would get another key, and pass. So the key comes from the store's identity. |
| `accept-loss` copies the parties' marks into the store | It would need a coordinator's links. Worse, a site that returns hours later brings marks that no survivor saw, and stops jobs a second time. So a mark has its store's time, and an acceptance excuses all earlier ones. A wrong clock cannot excuse a later mark of that copy. |
| Evict the least used store when a quota is full | A coordinator could then bring another's mark first, and evict it. Nothing is evicted. A mark that replaces another takes over its account, so a store in use never overflows. |
| One cell as a store's witness | It would close the limit of two cells, but that cell's outage would stop jobs. |

## The model

`internal/node/jobs/witness/model_test.go` searches every order of steps for one job, two gateways, three parties, a restart, a lost reply and one copy of the store. It has cancels, replaced IDs and dropped marks. With `-deeper 1` the rule holds for four transactions at two gateways (3.5 million states), and seven at one (0.8 million). Each of six slips breaks it, and so does each of the three limits. `TestTwoCopiesOfAStoreGiveAJobOneOutcome` runs the real gateway and witness on two copies, with lookups and changed messages too.

What cancels changed:

- **A cancel must take the parties' signature.** Copy A stores a signature and gives it. Copy B lacks only that commit, and used to say `withdrawn`. So a job that a cancel has closed (`$`) may still end as `signed`. One that 0.7.0 closed (`#`) may not, since its callers were told `cancelled`. `TestACancelClosesTheJobBeforeItAsksTheParties` held the old rule, and became one test for each.
- **An answer with no signature must be settled.** A job that was never begun is cancelled in one commit, which no party has seen. The plan gave such a cancel a second commit. One step serves better for every `cancelled`, `id_conflict` and `not_found`: a poll, and then any transaction.
- **Every request ID needs its own poll.** With one for each call, two copies replaced the same ID differently.

## On real processes

`TestNoJobHasTwoOutcomesWhateverHappensToItsDatabase` has three gateways sign, cancel and look up shared names, while PostgreSQL crashes, goes back to a snapshot, switches over, fails over with a loss and runs as two primaries, and all seven parties restart. No job had two outcomes. With gateways that ignore the parties' lists, four did. Jobs went on 0.03 to 0.3 s after the database. In one run, with 900 threads waiting for 32 cores, that took up to 5.8 s, and the test failed its limit of five.

## What it costs

`scripts/bench-jobs.sh workloads/peak.json --connections 1 --seconds 25`, and the same at a hundredth of the rate for 12 s with 1,000 keys. Seven gateways, seven parties and PostgreSQL share 32 AMD cores and a disk, in a virtual machine. Each row has three runs, in turns with `5ab77c87`. Both versions with the witness also have the store's new layout, which accounts for PostgreSQL's CPU, and no notes. So only the parties' columns are the witness's alone.

| | p50, ms | p99, ms | Worst 10 s in time, % | Parties' µs a job | A signer's syncs a second | Gateways' µs | PostgreSQL's µs |
|---|---|---|---|---|---|---|---|
| 30,000 a second: `5ab77c87` | 105, 72, 91 | 266, 101, 154 | 97.9, 100, 100 | 223, 197, 216 | 151 to 158 | 138, 128, 141 | 205, 195, 211 |
| A poll every 5 ms | 75, 66, 70 | 135, 141, 130 | 100, 100, 100 | 270, 264, 264 | 601 to 699 | 164, 159, 161 | 124 to 128 |
| `5ab77c87` again | 107, 81, 77 | 307, 124, 166 | 90.8, 100, 100 | 223, 215, 209 | 151 to 158 | 140, 143, 138 | 209, 214, 207 |
| **Polls on the batches' beat** | 67, 71, 89 | 111, 199, 934 | 100, 99.7, 27.5 | 237, 245, 249 | 330 to 383 | 150, 156, 153 | 126, 132, 132 |
| 300 a second: `5ab77c87` | 20, 20, 20 | 35, 35, 35 | 100 | 5,200 to 5,500 | 475 to 479 | 3,100 to 3,300 | 7,500 to 7,800 |
| With the witness | 12, 13, 13 | 28, 28, 30 | 100 | 9,300 to 9,800 | 966 to 972 | 4,000 to 4,300 | 2,400 to 2,600 |

So at the peak the witness adds 14% to the parties' CPU, and the beat by itself halved that cost. At 300 a second each job has two polls of its own, which add 80%, or a fifth of a core for each party.

**One run with the witness missed badly,** with 4,981 answers after more than a second. The machine's cores waited 100 s for their host in that run, and 46 and 66 s in the two that `5ab77c87` missed. Those that passed waited 2 to 64 s. It was not traced further, so the witness is not cleared.

Not tried: leaving an outcome's own mark to the next sync, and putting marks in the log with the claims. Each should save most of the extra syncs.

## What is left

- **The last commit.** The gateway dies between its answer and the next poll, the store loses only that commit, and the ID is then in doubt or has expired.
- **Two cells that are cut apart,** each beside a copy. `TestCellsThatAreCutApartEachServeACopyUntilTheyMeet` shows it. The plan only passed marks on now and then. Every poll now goes to every cell, since a site tends to lose its cell, gateway and primary together.
- **A party that forgets or lies,** in the moment before a mark has reached the others. A broken party can also fill the room for marks that come from peers, though not that for those which gateways bring.
- **The store and all the parties put back together,** as with a copy of `oncesig dev`'s directory. No backup has the marks.

## Wrong guesses

- That two synced parties were enough, as for a signature. In the first test of a power cut, the first four parties to answer were among the other five. A poll now waits up to 40 ms for four.
- That a queue of callers should pace the polls. A lone job would make three, since the gateway also shows each commit unasked. They now share one for each transaction.
- That the router's timer could start the carrying to a successor. Two coordinators' timers fire together, so the simulator's runs no longer replayed. Each cell's own step does it.
- That the model would stay small. Its first form had 15 million states for four transactions, until it forgot marks that nobody held and sorted the parties.
