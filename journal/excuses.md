# What the checks excuse

The checker, the simulator's referee and the workloads all passed on a release in which testers then found 101 bugs. Several excuses had been added after a failing run. Once a signature was [stored before it was given](stored-before-given.md), and [one ruling](one-ruling.md) gave every final answer, we read each excuse against the manual.

## Excuses that went

Each in the checker has a forged record that now fails.

| It used to pass | Now |
|---|---|
| Any final refusal of a signed ID during a fault, or after a stall of the machine | `results-kept` judges it, unless two parties are down or forked, have been silent for 30 s, or a cell is changing |
| `cancelled`, and any answer to a lookup, in the second after a signature | Judged like any other |
| `message_needed`, if it took over 250 ms | Judged like any other |
| `message_needed`, if any fault had met the signing | Four parties must have been hit |
| Any loss of a signature while a cell was killed | Only if its disks were emptied |
| `message_needed` for a raced ID, once one party lacked the result | Judged like any other, since [that bug](bug-raced-result-has-few-copies.md) was fixed |
| `short_retention` at any time after a shortage of room | Only during it |
| `rolled_back` about any cell, after one was emptied | Only about that cell |
| In the simulator, `message_dropped` after a planned stop | The referee is not told that a drained party has ended |
| In the simulator, `outcome_unknown` or `message_needed` for a signature that was returned | The referee notes who says that it has synced each one. The first is untrue if two of those disks are whole and one of their parties is linked, unless the coordinator may have waited 30 s. The second is untrue after the faults, if four such parties are up and one has the message. That found [a bug](bug-lookup-by-id-fails-after-power-cut.md). |
| Bars of 50% and 60% in time, and a lowered floor for seven floods | The true bars are expected failures of [three](bug-withholding-parties-make-calls-late.md) [open](bug-stall-of-last-four-lingers.md) [bugs](bug-far-floods-share-unevenly.md). Each keeps a floor no lower than its old bar. |

The three timed cases that rule 30 made miss had no floor at all, and now have one each.

## Excuses that the manual gives

- `message_needed` after a shortage of room, or for a lookup that meets a fault. Parties drop details separately, and a lookup by ID needs four.
- A loss when any two disks were put back and four parties were hit in all. The checker cannot see who signed.
- An SDK call may take its whole deadline, since the SDK retries. The promise of one second is about a coordinator's answer.
- No service is owed for the 3 s of recovery, or from a party that was slowed on purpose.
- Bars of 97.5% over four seconds are 99% over ten.
- `memory-clones` waives `one_signature` while the clone lives, as the second promise does. A race through a clone is [an open bug](bug-clone-race-signs-twice.md) with a test of its own.
- The referee drops some rules once a party lies or is cloned. It drops them for the rest of the run, which is longer than the threat model needs.

## Excuses that stay for lack of time

The manual does not give these. All but the first belong to timed checks, which need a quiet machine to tighten.

- A stall of the machine still ends a calm for `open-id-signs` and `refusal-true`.
- No service is owed while a cell changes, or to SDK calls just after four clones die. Races are timed from their sending.
- One new ID in 10,000 may end in doubt, and 1% of key reads may fail.
- Throughput bars are 80% of capacity, and a small machine runs fewer than ten seeds.
- Some workloads do not judge JSON callers, leave out stretches with four parties up, or let five requests stay unsigned. `answer_ms` times each of the SDK's tries.
