# Moving a call: tries in place of detectors

**Replaced** by [votes](votes.md).

## The problem

At `f6f2fef` a call that moved to another coordinator met its own earlier ballot at the seats. It had to wait that ballot out and take the name over. If a member had died too, the takeover could not tell whether the first attempt was complete, and the ID ended as `outcome_unknown`. On seven machines each triple failure left 120 to 390 such requests. Since moving was dear, everything waited, and detectors decided for how long. One machine that was 150 ms slow made 14% of all calls late.

The takeover asks the seats a question that only the caller can answer: did anybody get that signature? So the caller now answers it. Its next try carries the same random call ID and a higher number, and a seat lets that replace the holder. The price is that a signature cannot be published until the caller has taken it.

## Choices

**Where the coordinator finds a try that is taken.** We weighed three ways.

| Way | For | Against |
|---|---|---|
| By the stream's `ref` | Easiest in other languages | A table on each stream, and an acknowledgement must come back on the same connection |
| A count of the answers read | No bytes for each answer | One slow verification holds up all later acknowledgements |
| By call ID and number (kept) | The API server keeps nothing, and any connection will do | 12 bytes for each signature |

The coordinator's table by request ID, which hashed every name, became a table by call ID.

**Twins.** Two identical calls at one coordinator used to share one request. That would hand the second a signature which the first may still abandon. A twin is now a repeat like any other, and asks the seats. It costs seven questions where it cost none, and about 40 lines went.

**One question in place of five.** `vet`, `probe`, `recallFrom`, `canvass` and `salvage` each asked some parties and judged the replies in a closure. Rule 16 now needs four parties' leave before a stored result is returned, so asking one near party was no longer enough anyway. They became one `recall`, which the seats hold while the name is under way. In `repeats-overtake` the worst of ten seeds went from 99.52% of repeats in time to 100%.

We considered a flag that would let five of the seven say "settled" without reading the result. The parties keep recent signatures in memory instead, which needs no second round when the chosen two lack it.

**How long a seat holds a question.** The rule says "until the asker's time is up". Counted from the question, a retry that comes a second after its coordinator died would wait again for nothing. So the wait runs from when the seat last admitted a spend.

**A try that meets a later one.** A seat says `Superseded`, and the try is dropped. Our first draft dropped it on any one such word. One liar could then have stopped every takeover for callers that bring tries, so it is dropped only if no other seat reports a holder or a result.

**A refused call that brought no call ID.** We first resumed its old ballot when the retry arrived. `TestRuleEachTakingUpHasItsOwnBallot` failed, rightly. The retry is now the next try of the call ID that the coordinator drew, under a new ballot. The old resumption of a takeover's ballot is gone; it needed three failures in a row to matter.

**A lookup by ID with fewer than four results.** Three liars who claim a result look exactly like one liar who hides a result that three others hold. So neither may give `not_found`. We first reused `message_dropped`, whose advice is the same. The simulator's referee called that untrue in 4 of 100 seeds, and the manual does promise that such an ID has a signature. It is now `message_needed`, which promises nothing. `message_dropped` takes a reply from every party, none of them with the message. That also removed the 31 failures in 30,000 seeds, where a power cut had left one party a signature without its key.

## Wrong guesses

- We expected `TestADelayedSpendMeetsATakenSeat` to go through a takeover as before. With three members held and four seats free, the second call now simply spends on the free four. That is safe, and the test has both forms.
- A spend that is encoded once was first a wrapper type. The hostile coordinator and the simulator's spies switch on a message's type, so twelve scenarios went blind. They failed because each demands that its attack was really made.
- We thought that hand-overs and orphans were rare paths whose cost did not matter. [recovery-load.md](recovery-load.md) says how wrong that was.

## Two answers of `outcome_unknown` that came too soon

A passing run of `example-machines` had twenty tries of repeats that got `outcome_unknown`, between 20 and 52 s. That answer has its caller sign under a new ID, so we looked for ways in which the old ID could still have a signature. There were two.

**A changed message met its original at some of the seats.** Under a stamp of four seats, one seat that knows another message leaves no lane. The coordinator called that doubt, while the original's spend was still on its way to the other three. Now the coordinator asks again for 300 ms, and then takes the name over, after which neither message can be signed. Answering `retry` was the other choice, but it never ends if the original's coordinator has died. In `TestNoRaceLeavesASignedIDInDoubt`, 179 of 1,500 IDs were called unknown and 151 of those were signed. Now 33 are, and none is signed.

**A repeat came before the hand-over.** The coordinator and a member had died, and the SDK held the signature. Now a spend says whether its signature is offered to a caller, and the seats then have other calls told `retry` for 9 s. Our first choice was 35 s, which outlasts the SDK's last offer. It broke the simulator's demand for a final answer within 10 s of the faults' end. So the SDK's pace changed instead: it used to slow as the queue drained, and had sent only three quarters after 4.2 s if its calls had stopped. A hand-over that is held up for over 9 s is still stored, but a repeat may by then have been told `outcome_unknown`.

We guessed that the twenty were of these two kinds, and they likely were not. We ran that workload's first 30 s three times before the change and three times after, and printed each ID that was called unknown. There were 7 to 8 a run before and 8 to 9 after. Every one had been sent with two messages, and no caller got a signature for it. That fits two spends that split a stamp's four seats, for which the answer is true. The worst 10 s were 99.72 to 99.94% in time before, and 99.75 to 99.85% after.
