# What the checks excuse

**Stands.** It governs `test/promises` and `internal/testing/sim/referee`. The waits that some excuses allowed for [are gone](only-proofs-are-final.md).

The checker, the simulator's referee and the workloads all passed on a release in which model testers then found 101 bugs. Several excuses had been added after a failing run. Once a signature was [stored before it was given](stored-before-given.md), and [one ruling](one-ruling.md) gave every final answer, we read each excuse against the manual.

## Excuses that went

Each in the checker has a forged record that now fails.

| It used to pass | Now |
|---|---|
| Any final refusal of a signed ID during a fault, or after a stall of the machine | `results-kept` judges it, unless two parties are down or forked, have been silent for 30 s, or a cell is changing |
| `cancelled`, and any answer to a lookup, in the second after a signature | Judged like any other |
| `message_needed`, if it took over 250 ms | Judged like any other |
| `message_needed`, if any fault had met the signing | Four parties must have been hit |
| Any loss of a signature while a cell was killed | Only if its disks were emptied |
| `message_needed` for a raced ID, once one party lacked the result | Judged like any other, since [that bug](bugs/raced-result-has-few-copies.md) was fixed |
| `short_retention` at any time after a shortage of room | Only during it |
| `rolled_back` about any cell, after one was emptied | Only about that cell |
| In the simulator, `message_dropped` after a planned stop | The referee is not told that a drained party has ended |
| In the simulator, `outcome_unknown` or `message_needed` for a signature that was returned | The referee notes who says that it has synced each one. The first is untrue if two of those disks are whole and one of their parties is linked, unless the coordinator may have waited 30 s. The second is untrue after the faults, if four such parties are up and one has the message. That found [a bug](bugs/lookup-by-id-fails-after-power-cut.md). |
| A loss, or `message_dropped`, when any four parties were hit; a refusal when any two were down | The audit exports name the signers. Nothing is excused while two of them must have the signature, and all four must have lost the message. |
| Any refusal of a signed ID while some coordinator served forked parties | Only at that coordinator, or through the SDK |
| Any refusal of a signed ID while a cell was paused | Judged like any other |
| `outcome_unknown` for a young ID after a stall of the machine | Judged like any other |
| In the simulator, any refusal once a party had lied or a coordinator had cheated | Only those that the threat model lists. That showed [a signer denying its share](bugs/lying-signer-denies-signature.md), and found [a bug](bugs/liar-says-cancelled.md) that the referee excuses while it is open. |
| In the simulator, any loss of a signature once two disks had been put back or a coordinator had cheated | At the end, it must be given again if one sound party has it |
| Bars of 50% and 60% in time, and a lowered floor for seven floods | The true bars are expected failures of [three](bugs/withholding-parties-make-calls-late.md) [open](bugs/stall-of-last-four-lingers.md) [bugs](bugs/far-floods-share-unevenly.md). Each keeps a floor no lower than its old bar. |

The three timed cases that rule 30 made miss had no floor at all, and now have one each.

## Excuses that the manual gives

- `message_needed` after a shortage of room, or for a lookup that meets a fault. Parties drop details separately, and a lookup by ID needs four.
- A loss when two disks were put back and four parties were hit in all, unless two of the signers met no fault.
- An SDK call may take its whole deadline, since the SDK retries. The promise of one second is about a coordinator's answer.
- No service is owed for the 3 s of recovery, or from a party that was slowed on purpose.
- Bars of 97.5% over four seconds are 99% over ten.
- `memory-clones` waives `one_signature` while the clone lives, as the second promise does. A race through a clone is [an open bug](bugs/clone-race-signs-twice.md) with a test of its own.
- The referee drops the rules of one signature and one message once a party lies or is cloned. It drops them for the rest of the run, which is longer than the threat model needs. It then demands no signature at the end, since both holders may be liars.

## Excuses that stay for lack of time

The manual does not give these. All but the first belong to timed checks, which need a quiet machine to tighten.

- A stall of the machine still ends a calm for `cancel-answers`, `stamp-lasts` and a few checks of features. While a cell is removed or replaced, a final refusal is excused in the other cells too.
- No service is owed while a cell changes, or to SDK calls just after four clones die. Races are timed from their sending.
- One new ID in 10,000 may end in doubt, and 1% of key reads may fail.
- Throughput bars are 80% of capacity, and a small machine runs fewer than ten seeds.
- Some workloads do not judge JSON callers, leave out stretches with four parties up, or let five requests stay unsigned. `answer_ms` times each of the SDK's tries.
