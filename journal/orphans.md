# Members rebuild what nobody published

**Replaced** by [votes](votes-at-the-seat.md). No share is kept, and a signer without a result asks its peers for it.

## The problem

A coordinator returned a signature and then stopped or froze before it had published it. The four shares stayed in their seats until the stamp closed, and after that a retry got `outcome_unknown`. Three restarts under load lost 180 of 9,980 signatures. Stopping all seven parties lost 5 of 30,089, because a party that was still in use after three seconds of draining simply ended.

## Options

| Option | Why or why not |
|---|---|
| A coordinator sweeps for orphans | It would learn signatures with no client's request, and it is the part that fails. |
| Members swap shares with no takeover | The caller may have abandoned that try. Its next try could then finish too, and the ID would have two signatures. |
| A member takes over as a coordinator does | Most shares with no result belong to attempts that were never complete. Seizing those blocks the later try, and so brings doubt back. Four members would also outbid each other. |
| Look, and then fence | Chosen. Only an attempt whose four shares all exist is seized. |

The fence is the highest ballot of the holder's own round. A seat makes it by itself, so all four members can fence at once and none outbids another. A coordinator's takeover, which is of a later round, still succeeds, and finds the same share.

Each member verifies the signature before it stores it, whoever added it up. The three other parties get no copy, since they have no client's tag for it. Four equal results are what a lookup by ID needs.

A stamp that is due to close says `Closed` at once for every name but its orphans. For those it stays silent, or it would deny a signature that is stored a moment later.

## Results

With the first coordinator killed three times under load, none of 6,780 returned signatures was lost once the stamp had closed. With it frozen three times for 3 s, none of 13,140 was.

A burst of 4,000 retries used to get `outcome_unknown` for 1,985 stored signatures, because reads past a limit found nothing. None does now. All 32,000 retries of eight bursts were served from 40 logs. On a machine that was overloaded threefold, with 72 logs, 38% were told to retry.

## The first pace was too fast

It was 5,000 orphans a second, and a member verified each up to four times, once for every member that offered the sum. On seven 4-core machines, a triple failure left the last four with a tenth of their time to spare, and orphans then took a third of a party. Copies of results that callers handed over took a fifth of a core more, since each was compared with the disk.

A member now verifies an orphan once. It asks about 500 a second, 40 while its spends wait for cores, and 5,000 only when a stamp or the party is about to close. Copies are compared with a ring of the last eight seconds' signatures in memory. The price is that a large backlog of orphans stays exposed to a member's crash for longer.

## A test that stopped testing

A drain waits up to ten seconds for requests that have a share and no result. Its planted break began to survive, because the orphan was now rebuilt before the drain ended. The wait still matters while another member is away, and `TestADrainWaitsForAMemberThatIsAway` shows that.

## As built

A lookup that has waited the time of a hedge for the result starts this at once. A party makes other such inquiries for up to 500 orphans a second, and for only 40 while its spends wait for cores. When a stamp is closing or the party is stopping, the rate is 5,000, and a share counts as an orphan after 300 ms. A party that is stopped by a signal takes no more spends at the end of its drain, and waits up to 1.5 s for its orphans.

A member that already has the result answers with that. A cancelled name is rebuilt like any other. No coordinator takes part, and the three parties that did not sign get no copy.
