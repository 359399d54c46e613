# Whose word makes a refusal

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
