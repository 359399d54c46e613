# Only proofs are final, and doubt is a prompt `retry`

**Stands.** The code is in `internal/coordinator/ballot`.

## The problem

`outcome_unknown` was called final, and sent its caller to a second signature. But it rested on guesses: that a party silent for 30 s would not return, that a link which closed in good health meant a dead process, and that a caller would not hand a signature over after 9 s. In a record of 1.4 million calls under 479 faults, it was taken back for 101 of the 35,630 IDs that got it.

We had mended such cases one by one, each time with [another wait](bugs/killed-holders-not-awaited.md). Model testers then found a dozen more, and the simulator one in 20,000 seeds with accidents alone. Hosts choose when a party returns, so every timer has an absence that outlasts it.

Our wrong guess was the rule itself: that with four parties up, every call must get a final answer. Four parties that know nothing look the same whether the other three are dead or hold the signature. What a caller needs is that its *job* ends, and that needs no final answer about the ID.

## Options

| Option | Verdict |
|---|---|
| Longer waits, and one more for each kind of absence | Built, and removed. There were six by then, and each moved the fault. |
| Only proofs are final, and all else is a plain `retry` | Nothing is taken back, but a job waits for as long as a party is down, and cannot tell that from an overload. |
| **The same, and a `retry` that may last says so** | Kept. The caller has the patience, since only it knows what a second signature of its message would cost. |
| A new code in place of a field on `retry` | A program that does not know it would treat it as final or as fatal. With a field it stays safe, and waits. |

[The protocol](../docs/design/protocol.md#whose-word-each-answer-takes) lists the proofs. The ruling now reads only the replies to one question. The coordinator's counts of waiting, its guesses about ended processes, and the seats' timer for hand-overs are gone.

## What the first draft missed

| Slip | Found by | Now |
|---|---|---|
| An ID that needed a seat which was away got a plain `retry`, so its job never ended | Reading | Doubt is the default. A plain `retry` needs a reason why the parties in reach will finish. |
| A party that beats on time and never replies used up the call's deadline, which gave a plain `retry` | Reading | A call that runs out of time is told what its last replies allowed. |
| "No seat" is not always for good. A seat may join late, and one that is closing still takes results. | A model tester, and reading | Such a reply is provisional. A coordinator also forgets that a seat was closed once it answers as an open one. |
| A lookup by ID got a plain `retry` for 30 s while a member kept a share that it could not complete | The simulator's new demands | It is in doubt after a second. |
| `message_dropped` took seven replies, of which one came from a signer on an old disk | Seed 9001441 of the last release | It takes seven holders. Otherwise the answer is `message_needed`, which asks the same of the caller. |
| Four seats answered, but a cut or a full disk kept them from signing, so the `retry` stayed plain | A model tester | It is in doubt if no lane among them can be used, though one can for a new ID. |
| In a roll with under half a second for each party, new IDs truly lost all their seats | A model tester's script, which still failed | An opening waited 400 ms for a party that had died in it, so callers kept a dying stamp. It now stops waiting when the link closes. |

We thought of making a party with an unjoined seat say that it had not looked. But a dishonest coordinator could then keep seats unjoined for ever, and so hide the signatures that few parties hold. With a provisional reply it can only turn `outcome_unknown` into doubt.

`id_conflict` on one party's share is a proof only if that party is honest. We kept it, for when no lane is left and all in reach have looked. Doubt in its place would send a caller that had changed its message on to sign that one too, with no liar at all.

## Showing that it does not just say `retry`

The simulator's referee works out from the messages what each call is owed once the faults end, with as few as four parties up.

| Rule | A planted break that it catches |
|---|---|
| No signature, `never_signed` or `not_found` follows `outcome_unknown`, and no signature follows `cancelled`, `never_signed` or `id_conflict` | A lost attempt is final. |
| `outcome_unknown` follows every party's word that it is closed | A stamp with too few seats in reach is called closed. The rule above missed that in 100 seeds, since few of them bring such seats back. |
| An ID is signed if four of its seats are up, unless it was cancelled, raced by another message, or lost an attempt | A request that has met a dead attempt stays in doubt. |
| What four seats or all seven parties can prove gets a final answer | A cancel that could say `never_signed`, or a stamp that has closed everywhere, stays in doubt. |
| A job ends: request, cancel, and the same message under a new ID | A cancel in doubt is a plain `retry`. |

## The cost

- While one party is down, no ID gets `outcome_unknown`. A worker that does not read `in_doubt` waits.
- With all seven up, an ID that has lost an attempt or most of its seats is in doubt until its stamp closes, which takes up to ten minutes. It used to get `outcome_unknown` within 9 s. Its job now waits for the caller's patience.
- A request whose cancel left a stray share is in doubt, where it was told `cancelled`.
