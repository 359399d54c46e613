# Close a name whose doubt would last, and keep narrowed ballots

**Stands.** It changes rules 12 and 14, and mends what [the vote](votes.md#where-a-guarantee-differs) had given up.

## The problem

Three faults came with the vote. A [cancel after a crash](bugs/cancel-after-a-crash-stays-in-doubt.md) stayed in doubt for 7 to 31% of a coordinator's unanswered IDs. [Ballots that lapsed](bugs/lapsed-ballots-leave-doubt.md) left a third of some slow seconds' IDs so. And [one clone](bugs/clone-signs-twice-under-narrowed-ballot.md) could have an ID signed twice.

We first guessed that narrowed ballots caused all three, and that to delete them would do. They do not cause the first, which a whole ballot shows as well. And without them a call whose fourth party is 150 ms away makes that trip twice, so it cannot be in time; `TestACallIsInTimeWithItsFourthParty150msAway` is the planted break for just that. So they stay.

## A doubt that would last

These were reasoned, and only the last was built.

| Option | Ends | Leaves |
|---|---|---|
| Seats keep their shares, and a cancel rebuilds the signature, as in 0.7.0 | The cancel, with `signed` | Any spend with a share missing, and all that restarts leave. Shares travel in findings again. |
| A cancel has the vote choose "no signature" | The cancel | Stamps with under four seats, and narrowed ballots. It is a new kind of value in Paxos. |
| **The seats close that one name** | All of these, with `outcome_unknown` | Lookups, until the ID is sent or cancelled |

A seat may drop a whole stamp at any time, so to drop one name needs no new argument, and `outcome_unknown` already takes all seven parties' word that they have no seat and no result. The model lets seats close at any step.

Safety is free, so the care is in not closing too soon. A coordinator asks for it only with every party heard, and after a cancel only once the last share is a second old. We first closed after any share. A tester's older script then failed: with one signer paused for 0.6 s and nothing else wrong, a racing cancel ended as `outcome_unknown`. So it now takes a whole lane's shares, or a coordinator that has gone, and that race stays in doubt as before. A seat agrees only if the name is cancelled, or if it sees that a party of the stamp has restarted. In the second case a dishonest coordinator could already block the ID for good, by declaring the seat that is gone.

## Ballots that lapsed

| Option | Why not |
|---|---|
| A coordinator tells the seats whenever it gives a ballot up | It adds traffic in an overload, forfeits late proposals, and is lost in the very cut that made the ballot lapse. |
| A coordinator that is held up clears its own ballots | The caller must come back to each coordinator that it tried, so the strict referee would still fail. |
| **A seat asks the owner,** when it reports a declaration of which it sees under four seats alive | |

The asker repeats its ballot for up to 225 ms, so a doubt of this kind is that much later.

A retry of an ID that is still held up, because the owner is dead and a declared seat away, spends a nonce and releases shares each time. We left that. The shares are of the same message, and a seat that refused them by its own view of who is alive could stop four parties signing.

## The clone

With four declared seats, one vote chose. If that was a clone's, it stored a signature that its twin denied, and no canvass could help. Two parties must store a signature anyway, so we ask for two votes. That deleted the path on which a member told nobody of its vote.

With five, the two voters are near the first coordinator, and the honest one may be over 120 ms from the second. Three votes would bring back the far trip. So the second ballot waits instead, and only if it is told of a narrowed one.

In the model, a clone gets two signatures within 400 walks if either change is left out, and none in 40,000 with both.
