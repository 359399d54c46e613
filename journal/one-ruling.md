# One function gives every final answer about a request ID

**Stands in part.** The one function is in `internal/coordinator/ballot`. Its waits of 30 s are gone, since [only proofs are final](only-proofs-are-final.md).

## The problem

Signing, takeovers, lookups and cancels each asked in their own way whether a party that is away could still change the answer. Three pieces of code judged whether an attempt could still give a signature, and a refusal passed through seven special cases on its way out. The copies differed, and model testers found twelve ways to an answer that came too soon or never.

## What we built

`ballot.Case.Rule` takes the replies to one question, and how the parties that gave none stand. It returns a final answer, or a reason to wait and the parties to wait for. The code that steers a request says only `retry`. [The protocol](../docs/design/protocol.md#whose-word-each-answer-takes) has the outcome as two tables.

Its tests go through every combination of 14 states for each of seven parties, with one attempt. They check each final answer against the lanes, hear each awaited party in every state, and require an end once nobody is awaited. They found two slips in the first draft, in which a lookup said `outcome_unknown` and later `not_found`.

## Options

| Question | Option | Verdict |
|---|---|---|
| A cancel meets a spend half released | Believe the member that says it released nothing | One liar could cause a false `never_signed`. |
| | **Let admitted spends finish first** | Kept. Such a cancel takes up to a round trip longer, and says `signed`. |
| `cancelled`, when seats only seem to have ended | Say it, as before | A fork made it untrue. |
| | Let the request to sign mark the other seats | Rule 13 forbids taking one for the other. |
| | **Say `outcome_unknown`** | Kept. It happens only if a cancel missed some seats, and others then restart. |
| A party in reach that never looks | Wait for ever, as before | One bad disk left every ID of a closed stamp with `retry`. |
| | **Wait 30 s, as for silence** | Kept |
| Silent parties, once the stamp has closed | Wait for none, as before | A pause of the holders hid a signature. |
| | **Wait 30 s if two or more have not looked** | Kept. One alone cannot have both copies. |
| Parties that have closed their connections | Wait 30 s for those too | Not built. Each death would hold up every ID in doubt, and a signature has four copies within moments. |

## The cost

When a site falls silent, IDs of closed stamps that have no signature get `retry` for 30 s before `outcome_unknown`. A cancel that would be in doubt waits up to 9 s for a hand-over. Replies about a held name are some 80 bytes longer.

## Which retries are in doubt

| The replies show | Answer |
|---|---|
| That the seats in reach can sign, or can finish a spend, a publication or an orphan | `retry` |
| Four free seats, of which no lane can be used though one can for a new ID | `retry` with `in_doubt` |
| A signature that too few have synced, or let the client see | `retry` |
| That four parties have not looked, and so could sign by themselves | `retry` |
| Anything else that is no proof | `retry` with `in_doubt` |

Doubt is declared within the call's own deadline, and a coordinator keeps no count between calls. A party in reach that did not look is asked again for 300 ms first.
