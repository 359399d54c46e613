# Finding the lane that works

**Stands in part.** The code is in `internal/coordinator/flight/scouts.go` and `flights.go`. A scout is now [a copy of a stuck request](votes.md#scouts-race-too).

## The problem

When three parties [beat and withheld](bugs/withholding-parties-make-calls-late.md), a coordinator tried lanes in turn, each with its whole backlog. Seconds later its penalties had faded, and it did so again.
And a batch that was [lost in a surge](bugs/leap-in-load-makes-calls-late.md) could not be told from one in a queue.

## What was built

- **A search.** Once a batch is 14 ms overdue and one member accuses another, each lane that parts the two gets one new request. Hedges wait for the first of those to be signed. A party now names a missing receipt after its lane's round trip and 20 ms, where it always waited 75.
- **Doubt.** A lane that was accused, or whose scout never came back, keeps its penalty until it has signed, or for a minute. One request in 1,024 tests such a lane.
- **A batch that is passed over** is hedged, in a surge too: a member lacks a receipt, and each has answered a later batch on some lane. That counts against the lane alone.

Scouts are real requests. Empty batches would work at any load and risk no call, but a party could answer those and withhold the rest, and a claim on no nonces needs a change to package `safety`. They were not built.

## The result

These are the simulator's shares in time, as worst and mean.

| Case | Before | After |
|---|---|---|
| `three-withhold`, 5 seeds before and 10 after | 88.1, 90.8% | 99.86, 99.95% |
| `three-withhold-receipts`, likewise | 88.3, 90.5% | 99.59, 99.90% |
| `three-cut-off`, likewise | 99.97, 99.99% | 99.45, 99.89% |
| `jitter`, 20 seeds | 99.37, 99.82% | 99.22, 99.87% |
| A leap with one spend in a hundred lost, 8 seeds before and 16 after | 96.3, 97.6%; 923 refused | 98.3, 99.4%; none refused |

The cases of overload, `flood-full-links` among them, signed the same or within 0.2% on five seeds.

## What failed

| Option | Outcome |
|---|---|
| Shun a scouted lane for 250 ms only | Whole batches then went to the lanes whose scouts were lost |
| Doubt only the lanes that were scouted | The backlog went to lanes that had been thought too bad to scout. `three-cut-off` fell to 98.0%. Now a search doubts every lane that has not answered. |
| Add that doubt to a lane's penalty, in place of taking the greater | `three-cut-off` had four times as many late calls |
| Doubt every lane even when calls are too few to scout them all | At 20 calls a second, 99.1% fell to 98.4% |
| Scout the lanes without the accused first | 147 late calls against 152 with few calls, and worse when receipts were withheld |
| Go on scouting when a member falls silent | Calls went to dead parties in the middle of a failover |
| In a surge, hedge on an accusation alone ([patch](surge-hedges-accused.patch)) | No refusals, but a mean of 97.8% |
| Ask only the accused member for a later answer | 98.7% |
| Hold a batch that was passed over against its members | 98.8 to 99.3%, by how hard. Our guess is that a load of 80% cannot spare a party. |
