# Votes, jobs and the packages on real processes

A model tester, who wrote none of the code, recorded what clients sent and got back while nodes failed, and checked that against the promises. It used an earlier tester's recorder, with [these additions](../cases/record-votes.patch). Each run had seven parties and three gateways, mostly with a relay on every link.

There were 31 runs, with about 59,000 request IDs, 36,000 jobs, 830,000 calls and 1,270 faults. They shared five or six cores with other work, so **they judge answers, and not times.** The last commit was `ce848efd`.

## What was found

| Finding | State |
|---|---|
| Two hand-overs in one batch [crashed their coordinator](../bugs/two-hand-overs-crash-coordinator.md). The released SDK sends those, and stopped all three. | Fixed in `1f8fa4d3`, and not seen again |
| A party's second reply to a poll counted without its marks, if the first was lost. This was found by reading. | Fixed in `387d2045`, which was only read |
| [A newcomer can cost a client that has just stopped](../bugs/newcomer-calls-in-a-debt.md) 200 of its 8,200 signatures | Open |
| A coordinator and two or three parties go, a second or two after another fault. Then 64 of 398 IDs were in doubt, and 59 of 369 in a second run. Nine seconds after one, 1 of 234 was, and 68 got a plain `retry`. | The manual allows it where the vote is narrowed. The record does not show declarations, so that cause is inferred. |

## The promises

The counts are of the first 30 runs.

| Promise | Source | Cases | Breaks |
|---|---|---|---|
| A signature is valid, and no R serves two IDs | The requirements | 73,645 | 0 |
| An ID has one signature, through any coordinator and API | The requirements | 176,075 | 0 |
| A given signature is there after its stamp has closed | Request IDs | 42,685 | 0, but see forks below |
| `never_signed` has no signature, before or after | Request IDs | 2,489 | 0 |
| Nor has `cancelled` | Request IDs | 2,442 | 0 |
| No `not_found` follows a signature | The API | 51,871 | 0 |
| No signature follows `not_found`, unless a request was under way or came later | The API | 1,926 | 0 |
| `outcome_unknown` is final | Request IDs | 568 | 0 |
| It is not said while a party is away | Request IDs | 31,300 | 0 |
| With all up and no party restarted, an ID with no cancel or rival is not in doubt | Request IDs | 8,195 | 0 |
| A hand-over gives the signature that was answered | 0.7.0's stream | 1,307 | 0 |
| A job has one signature and one request ID | Jobs | 89,569 | 0 |
| A job's signature is never lost | Jobs | 53,412 | 0 |
| A cancel's outcome never changes | Jobs | 28,035 | 0 |
| Jobs go on after a failover that lost nothing, or after `accept-loss` | The job store | 19 | 0 |
| A bad job among gathered ones gets its own refusal | The packages | 429 | 0 |
| The audit finds no repeated nonce | Guarantees | 59 | 0 |

One run lost 28 signatures, and a few freezes, after it had deleted the disks of up to four forks at once. The manual allows that. Two of those histories were read, and the checker excused the rest.

## The runs

| Commit | What was tried |
|---|---|
| `4d4266de` | Races with forks; one ID at every coordinator at once; three away and then another three; the packages' gathered calls |
| `4f9bb034` | The same races; links that change every moment; an upgrade with the released SDK, which crashed |
| `440fef99` | That upgrade again, with PostgreSQL; far parties; three sites; closing stamps and drains; old disks; power cuts; failovers and second primaries of the store |
| `df27a32f` | Bursts at each step of the vote; 800 calls a second with kills; 2,500 jobs a second, which was an overload |
| `50148c37` | Bursts on narrowed votes, and with loss, forks and sites; the store's failovers beside other faults |
| `ce848efd` | Bursts with kills; an upgrade with the released SDK and command and a file of jobs; a succession; the packages; power cuts; the whole deck |

## Could the runs have seen a second signature?

Not at first. Random faults under a light load missed both of two planted breaks, since the moment between a vote and its storing is one trip long. So a fault now begins with 40 IDs over seven trips' time. Their coordinator and some parties then go, but still hear the rest for a moment, and the IDs are sent elsewhere. At the end every ID is sent again with three parties cut off, three times over.

| Planted break | Random faults | Bursts: answers with a second signature | The same bursts, unbroken |
|---|---|---|---|
| A promise hides its vote | 0 | 0 while the second coordinator had too little time, and then 8 | 0 |
| A promise hides declarations | 0 | 325, and 392 | 0 |

## Rows that failed, and were not traced

Most runs broke some rows about time: answers within a second, `/readyz`, and a final answer within six tries. The histories that were read had stalls, or refusals that named slow parties. One short run with no faults broke none. The released version was not run beside them, so a regression in time would not show.

In one succession the recorder itself was stalled most of the time. Two coordinators were then not ready in 20 s, and `--safe-to-restart` failed for 40 s. A repeat with the same seed on freer cores broke only the row of `/readyz`. In one starved run half of the packages' calls took over 5 s with a timeout of 4, and in the other none did.

## Changes to the checker

- A signature that a stream answers with `synced` now counts as given, even if its try is abandoned. Before, it was an offer. That is stricter.
- A job that only lookups saw, before its store's loss was accepted, has those lookups compared with one another. The old row broke once for want of a first answer.
- The packages' calls are held to their own timeout, and not to a gateway's second.

Memory clones, broken parties, two cells, Taproot and the peak were not tried.

## Three changes of tests

| Change | Is it as strict as the promise needs? |
|---|---|
| `TestOneClientShutsNobodyOut` | It matches today's manual, which promises less than 0.7.0's. There, a flood cost a smaller client none of its signatures. Now a newcomer after a flood loses its own from its 72nd, with 7% of the room free, and the test stops checking at 60. Twenty newcomers are refused from their 368th row, and it stops at 200. Its restart hid the open bug above. |
| `--cold` | No. It had replaced a case that missed with an easier one, whose wait was not judged. `24c50d52` restored it, and added `--cold-start`. |
| The simulator's bounds and the workloads | Yes. No bar was lowered, and that of the triples rose from 99.7 to 99.8%. But their JSON callers move as soon as the SDK would, and the new `threefold` workload's pool was cut to a million. |

`TestAnOverloadIsRefusedBeforeItIsWritten` had its model eased after it failed, so only real runs can vouch for it.
