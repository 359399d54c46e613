# A coordinator keeps one memo for all epochs, and a party serves it only once it has that

**Stands.** It replaces the reminder of [lost freezes](bugs/lost-freeze-only-raises-alarm.md), and the counts and landmarks of [lost keys](bugs/new-key-hides-lost-key.md).

## The problem

Model testers found eight ways in which a frozen or disabled key signed, or a label got a second key, while a running node held proof of the truth. That proof had six forms: a flag for a successor, counts of runs, landmarks, weights of freezes, a copy of the freezes, and a verdict in heartbeats. Each was kept for one epoch, and each path had to remember to look. Signing by request ID looked at the copy; a repeated job, `/v1/frozen` and a thaw did not; and nothing in a successor looked at anything.

## What was built

| Piece | What it does |
|---|---|
| The memo (`peers/facts`) | One for a coordinator's whole chain of epochs: freezes, manifests, policies and tallies. `coordinator/seen` only stores it. |
| The gate (`party/admission.go`) | A party serves no request from a link until it has every file and freeze that the link listed. What comes meanwhile waits, up to 64 KiB. A list names the few messages that pass, so a new kind of request is gated by default. |
| One reader, both ways | It reads names first, and asks one peer at a time for what it lacks. A party saves its place in each coordinator's log, so a restart costs no message. |
| Tallies (`keys/tallies.go`) | A party signs its count of runs with the last one's ID, and the weight of its synced freezes. A party that is shown t operators' tallies, and falls short of them, makes no key, calls none unknown and leaves no estate, for any coordinator. A successor looks for the heir of that run. |
| Looking ahead (`router/ahead.go`) | A coordinator links to a successor as soon as it hears of one. Old parties obey a freeze at once, and sign for it on the new parties' signatures. |

## Options

Only the chosen ones were built.

| Question | Chosen | Rivals |
|---|---|---|
| What proves a confirmed label | Each party's own signature on what it has recorded. One of any t is honest, and they need not name the same run. | A certified claim for each run, with the hashes of its labels, would hold up only those labels, and would last through any number of epochs. It needs another signature in each run, a pass over all existing keys, 30 MB at each gateway for 60,000 keys made singly, and a signed waiver to give keys up. The run's own certificate does not do, since void runs have one too. |
| How lost keys are given up | As before, by deleting the notes. A party keeps a proof in RAM until that coordinator returns with another note. | The waiver: a new command and format. |
| Who pushes | The party pulls. It alone knows when its gate may open, and its cost is bounded by the memo's 4 MiB. | The coordinator read the party's whole log of names first. As a gate, that is 4,000 round trips for each gateway at a million single freezes. |
| Where the gate is | In the party | In the coordinator it is as safe, since a liar can list nothing. But the courier and every later kind of link would each need one. |
| The memo's size | 4 MiB of freezes, as before. The tally of freezes notices the loss of others. | An unbounded log is 400 MB at each gateway for a million single freezes. |
| A thaw during a handover | Still refused, since the successor may name another owner | |

## Figures

| | Before | After |
|---|---|---|
| All parties are rolled back over 10,000 frozen paths | For 10 s, 131 repeats of a frozen key's job got its signature | Every call gets `retry`, and within a second `denied` |
| 300 coordinators have the same 20 large records that a party lacks | Not measured | Each record crosses once, beside 96 KB of names. Two that never answer delay the rest by under a second. |
| A handover of three keys while an owner freezes without pause | No freeze succeeded | All succeed, and it ends in 2.3 s on a busy machine |

The plan expected about 900 fewer lines. There are about 580 more: 2,060 added and 1,480 deleted. The old forms went, but the memo's bound and file stayed, and three things are new: signed files on a coordinator's disk, signatures on tallies, and freezes during a handover.

## What failed, and wrong guesses

- A party that was proved to lack keys first refused every step of making one. That stopped the cure for a key of which one party has only a lock. It now refuses only to deal, in a way that lets the coordinator hear the others out.
- With proofs on, the tests of package `keys` passed for the wrong reason: a running coordinator's note hid whether the parties notice a loss by themselves. Their network now strips the signatures, unless a test is about them.
- The first answer on a new link could overtake the answer about the tallies, and was then doubted. Clearing the doubt by the party's own tally failed in a successor, so the early answers wait.
- A proof first ended with its link. A saga stopped the coordinator that knew, and the label got a second key.
- A freeze in an old epoch made the handover compare the tables again, so one owner could have held it up for ever. A new party that has once had the same table now stays level, until a freeze comes that was not certified during the handover.

## Left open

- Tallies count in their own epoch and the next. A coordinator that is down through two handovers cannot show that keys were lost before both.
- A coordinator that starts [waits only so long](bugs/successor-signs-while-freezes-are-copied.md) for what only an old epoch's parties know. A longer wait would let that epoch stop its successor.
- A note of 0.7.0 has no signatures. Until the parties meet its counts, it protects only its own coordinator's calls, as it did.

## Tests and planted breaks that went

`TestOnlyAFrozenKeyWaitsUntilEveryLaneHasBeenTold` and the break "a key signs before the parties have its freeze back" went with the reminder; the gate's tests and breaks take their place. `TestAPartyThatLinksUpAgainIsOnlyBehind` and `TestAnAnswerThatAHeartbeatHasOvertakenRaisesNoAlarm` went with the coordinator's alarm. `TestAKeyFromACoordinatorWithNoNoteMakesUpForNoLostKey` and its twin for a handover now stop the coordinator that knows, since no key can be made while it runs. The break that has a coordinator call a lost key unknown now also takes the parties' proof away, since either guard alone stops that.
