# A client pays for room with its own signatures, and only for what it adds

**Replaced.** See [refusing when full](nothing-deleted-for-room.md).

## The problem

[Eight slow floods cost three steady clients 1,040 of 7,803 signatures](bugs/many-floods-cost-others-signatures.md). The store waited until it was full, and then guessed from its files who was to blame. Each guess had a victim, and the last resort was the largest client.

## Options

| Option | Verdict |
|---|---|
| Keep the blame, and refuse in place of the last resort | The smallest change. But a large client that began after a cut still pays for a later flood, and an idle one still loses signatures. |
| Each may hold some multiple of the free room | A lone client needs a multiple of 15. A main client with 60% then reaches its limit before a flood does, and shrinks for it. |
| A client over its share pays more than it adds | A flood would give its room back. But so would a main client, to many slower floods. |
| Never delete early, and only refuse | A lone client on a small disk stops for hours, which [was worse](full-results.md). |
| **A debt for each signature** | Kept |

Only the last was built. The others are argued.

## The rule

A client owes the bytes that it adds. The debt is forgiven if its share of the free room covers it. Otherwise its oldest closed signatures go until it is paid, and it is refused while it has none. Nothing else deletes a signature early, but for copies that nobody vouches for. So an idle client loses nothing, and a busy one never holds less than it did, but for its rows in one file. What it overpays stays its own.

The shares only decide who may grow, so a wrong guess there costs no idle client a signature. [The manual](../docs/operate/routine.md#when-room-runs-short) gives them.

A restart forgets debts and credit. If signatures then do not fit, or the room shrinks, or copies come, the newest are charged as if just added. The note of the last cut is gone from the `.age` file.

## What it costs

- **A flood keeps its room for the retention.** Before, an ended flood gave way, which deleted its signatures for others'. If it ran alone, it leaves a sixteenth, and a newcomer is sure of a quarter of that. A client that needs more gives up its own oldest. One whose load is steady pays with files that were about to expire. Room that expiry frees is anybody's.
- Enough clients together can still take all that is free. Newcomers are then refused, and the rest sign on.
- A burst beside slower clients starts to pay when the room is 69% full, if their rates would fill the rest.
- Clients are weighed once a second from 69%, not 90%.
- A payer is credited with the bytes that really come free, so it bears the overhead of the file that is left.
- Clients that had filled 90% before eight floods came, and signed on, paid 180 of their own signatures on real processes. Theirs alone would not have fitted.
- A file's census lists 64 clients. One that is left out is refused, and pays late, once the others' rows have gone.

Two tests asked that an idle client's signatures go for newcomers: `TestAFloodThatHasEndedGivesWayToSmallerClients` and `TestAClientThatHasAllButFilledTheRoomShutsNobodyOut`. They gave newcomers a third and a fifth of a room that was nine tenths full, which the rule forbids. `TestOneClientShutsNobodyOut` replaces them, with four kinds of tenant and a sixty-fourth of the room. Five planted breaks of the blame went with it, five of the debts came, and two were aimed anew. No other test changed, but to stop expecting the failure.

## What failed

- **We expected to delete code again.** The blame went, but the shares took as much.
- **A fixed reserve.** A client at a fiftieth of a flood's rate outgrew it, and paid with its own signatures while the flood held nine tenths. So a flood leaves what slower clients would add.
- **Counting any client behind the busiest as slower.** On real processes three like clients that took turns each left the others a quarter, and paid at 69%.
- **Busy by one measure.** A client that filled the room quickly and then slowed was still the busiest when floods began, and lost 180 of 6,142.
- **A third of what is free for each small client.** In the tester's case the eight took three quarters of it, and while they were refused the steady three looked busy, and paid 360 signatures for their own new ones. Floods that come together now leave half.
- **Debts in rows.** A lone signature in a page takes up to 290 bytes with its index, where a flood's takes 108. A tenant that flooded and then trickled took the reserve that way.
- **Crediting a payer with its part of a file.** The rewritten file keeps its overhead, which the next payer was credited with again. On real processes eight floods crept from 13 to 22 KB each. Copies of their rows took 3% more, and now count as a room that has shrunk.
- **Credit for expired signatures.** No test could tell it from none, since a steady client pays with its oldest. It was deleted.
- **Forgetting credit when there was room for all.** A client that had paid with a large file then paid with another. One seed of 120 found it.

## A second reading

A model tester found `TestOneClientShutsNobodyOut` less strict than 0.7.0's promise, that a flood costs a smaller client none of its signatures. After one flood had left 7% of the room, a newcomer at one a second lost its own from its 72nd on. Twenty newcomers were refused 31% of the time. A full room cannot keep both the flood's signatures and the newcomers', so this is the rule's price, and `flood-still-costs-others` lists it.

It also found a small break of the rule. A client that fills 86% and stops keeps all 8,200 alone, or if a newcomer starts a minute later. It loses 200 if one starts at once. That is [open](bugs/newcomer-calls-in-a-debt.md).
