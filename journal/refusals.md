# Whose word makes a refusal

**Stands in part.** A final refusal still takes four parties' word, but `outcome_unknown` now [takes every party's](only-proofs-are-final.md).

## The problem

Parties judge a request one by one, and up to three may lie. The first coordinator took one party's verdict as final whenever no lane without that party was left. An independent review showed three consequences.

- One broken party could answer a lookup with a valid signature under a key of its own. The coordinator verified it, but against the key that the same party had named.
- One party could turn "retry" into a final `id_conflict` or `unknown_key`.
- Clients without a signature yet shared one queue and one count of denials, to stop strangers from burning nonces. A stranger at 10,000 requests a second thereby locked real clients out for 2 to 9 s after each coordinator restart.

## Options

| For | Option | Outcome |
|---|---|---|
| Lookups | Store the challenge, and check the signature's equation | A liar picks the challenge. |
| | The four signers store the message, and any one may serve it | Valid, but perhaps not this ID's. This was the first design. |
| | The same, and four parties must report the same signature | Chosen. With fewer, the caller sends the whole request, which any one party can answer. |
| Final codes | Four parties must agree, for every code | A revoked client, with three of the four live parties denying it, retried for ever. An access test hung on it. |
| | Four for `id_conflict` and `unknown_key`; most of those up for `denied` | Chosen. A denial says nothing false about the request. |
| Strangers | Count denials for each client key | Keys are free to make. |
| | Parties send their client lists to coordinators | More state to keep in step. |
| | Ask the parties about a new client's first requests before spending | Chosen. It costs one round trip once, and no nonce. |

## A wrong guess

We thought that a stamp needed no care once opened. But an ID is never restamped, so a coordinator that went on handing out a stamp with three reachable seats made IDs that were refused for minutes, with four parties up and signing. It now withdraws such a stamp at once.

## Refusals that came before the parties had been heard

The independent checker saw one `message_needed` for a result that was kept, just after all gateways had restarted. Its record is gone, so we looked for every way to
that answer within 250 ms, and the simulator shows two. Both need a result that only four or five parties hold, as after a failure or an overload.

- A coordinator serves once four parties have connected, and asked only those. `not_found`, `never_signed` and `outcome_unknown` rested on the same short count. Now
  a request that arrives before all have been met, or a second has passed, gets `retry` in their place.
- A lookup by ID gave a slow party 120 ms, and a new coordinator has no latency to add to that. It now waits up to 450 ms for a party that would make up the four.

The same run had SDK lookups that took up to 5 s. `retry` was the right answer, since a seat was held by an unfinished request. But the SDK started its timeout only after
a whole round of the coordinators, each of which may hold the question for 0.6 s. That suits making keys, and nothing else, so only that call does so now.

## A request that was turned away, and whose stamp then closed

Such a caller gets `outcome_unknown`, though nothing was signed. `TestARefusedRequestEndsClearlyAfterRestarts` tries eleven mixes of restarts at three kinds of coordinator, and
found nothing to mend: with four seats left the request is signed or is `never_signed`, and with fewer the answer is final. We weighed two ways to say more.

| Option | Why not |
|---|---|
| `never_signed` from fewer than four seats, if every lane includes one of them | One liar could then hide a signature. |
| The SDK remembers the call ID of a call that ran out of time, and makes the next `Sign` of that ID its next try | It does not help once the stamp has closed, and a process that is cloned between calls could then get two signatures. |

## A stamp from the other side of a fork

With four parties forked, the checker's `rarely-unknown` failed: 41 new IDs of 192,395 got `outcome_unknown`, and 420 at 0.3.0 with the same seed. The SDK was sharing its calls between
two gateways that saw different copies, and took an ID's stamp from one and sent it to the other. That one rightly found the seats gone. The SDK now takes such a call, once, to a
coordinator that is handing out its stamp. Sending every call to its stamp's coordinator would have worked too, but would tie the choice of a coordinator to the moment at which an ID was made.
