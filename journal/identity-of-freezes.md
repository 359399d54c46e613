# A freeze's mark is chosen before its first try

**Stands,** but a freeze with only a seen mark is [now refused](bugs/late-freeze-meets-its-thaw.md). The code is in `client/freeze.go` and `handlers/freezes.go`. Only the chosen options were built; the rest were argued on paper.

## The problem

Three bugs seemed to have one cause, that marks are ordered by a clock: [a late try undid a thaw](bugs/late-freeze-spreads-from-party-without-thaw.md), [an old thaw ends a later freeze](bugs/old-thaw-ends-freeze-by-slow-clock.md), and [concurrent freezes pass the limit](bugs/concurrent-freezes-pass-limit.md). We looked for one design with no clock that ends them all. That guess was wrong. The first is about identity, the second about history, and the third about counting.

Whatever changes, two things must stay. A freeze that succeeded is ended by no thaw that was sent before it. And any four parties can freeze a key, whatever the other three say.

## A late try

A bearer's request had only the mark that its caller saw. A repeat and another owner's freeze were then the same bytes, and the second needs a mark of its own.

| Option | Verdict |
|---|---|
| Derive the new mark from the one that was seen | Tries are then one freeze, but so are two owners' freezes, and one's thaw ends the other's. After a restore the lost mark is made again, and its thaw ends the new freeze by any clock. |
| Put the seen mark in the record, and let a thaw void what it outdates | The same: the merge cannot tell a late try from a freeze that succeeded. |
| Parties refuse a thaw beneath a freeze that they have certified | Exact, but a try that is never stored blocks the thaw, while `/v1/frozen` shows the mark that it names. |
| A second record says that a freeze or thaw succeeded; a thaw with one voids a freeze without | Exact. It takes a fourth round trip, twice the log, two states for each target, and new formats for logs, backups and handovers. |
| **The caller fixes the mark before its first try** | Chosen. All tries are one record, so there is nothing to order, and no format changes. Owners with tags always did this. |
| **A party asks three peers before it stores a freeze that has only a seen mark** | Chosen too, for programs that send those. It stops every try that comes after the thaw is done, and [not one that comes during it](bugs/late-freeze-meets-its-thaw.md). |

The gateway offers the mark, as `next_mark`, so that a caller in any language only echoes it. The SDK keeps each target's mark for as long as the parties' states admit it, which replaced the rule that recognised a repeat by its random bits.

## An old thaw

Take a party with a freeze that succeeded, which is given a thaw of a higher mark. Either the party has been away, and the thaw ends a descendant of its freeze. Or every party was restored, and the thaw is from the lost branch. In the first case the key must sign, and in the second it must not.

Only ancestry, or a time, tells those apart. A restore can go back to any point, so the thaw would have to carry all its ancestors, or the table keep them. An owner may repeat a freeze 100 times a second for ever, so that undoes [compaction](bugs/log-of-freezes-grows-for-ever.md) and [the bound on memory](bugs/freezes-pass-a-partys-memory.md). The last few ancestors would cover only short branches. A count of restores fails when the lost branch had one too.

So the clock stays, for this case alone. It matters only when all seven parties and every coordinator have lost a thaw, which is beyond what rule 27 promises.

## The limit

| Option | Verdict |
|---|---|
| Every party must certify, as for keys | One party that is down stops all freezes. |
| One party, such as the lowest that is up, has a veto | One liar stops all freezes. With a veto only near the limit, the count is not exact. |
| A party certifies a second unfinished call only within 4/7 of the room that is left | Exact among parties that are in step. But three calls that fit can take three, two and two parties, and none is certified. A party cannot let go, since it cannot know that its signature will never be used. |
| Write each certificate to four parties, and read all such from four, before storing | Exact in one cell, for honest coordinators. It takes two more round trips, and racing calls can all be refused. |
| Before it signs, a party reads what three peers have reserved, and counts the union | Exact in one cell, since the last signer to read sees every call. It is the one to try. But every first freeze takes another round trip, reservations need names on the wire, and racing calls can again all be refused. |

The limit guards the parties' room, and they bound their memory apart from it. An excess of 3/4 costs less than a key that cannot be frozen, so the manual stated the bound. The last option [has since been built](bugs/concurrent-freezes-pass-limit.md).
