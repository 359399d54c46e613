# Parties that withhold receipts or shares make calls late

**Found by** the simulator's timed cases, and by a model's review of the cryptography.

**How it shows.** Three broken parties go on beating, and send no shares or no receipts. Four sound parties are up and connected, but the 250 ms promise is missed while coordinators look for their lane. A party that sends bad packed points or lease tags stalls its lanes too, and no message proves who did it.

**Cause.** A coordinator waited for such a batch as long as for a slow one, up to 370 ms, and then held it only lightly against anyone. A party that withholds its receipts is the only one that can reply, and its reply counted against the three sound members. Batches that were too late for a hedge stayed in the window, and passed for overload.

**What was done.** A batch is now given up 83 ms past its lane's time, if a member accuses another and some lane can do without the accused. A reply is an accusation of those that have not replied. It counts against the lanes that hold both parties, so a liar cannot frame the lane of the sound four. A queue still excuses a party, and a recent silence its whole lane.

| In time over six seconds, ten seeds | Before | After |
|---|---|---|
| `three-withhold` | 61 to 84% | 89 to 92% |
| `three-withhold-receipts` | 75 to 90% | 88 to 94% |

Giving up sooner reached 93 to 97%, but took `jitter` down to 97.3% and [did harm on real processes](../three-failures.md#what-failed-or-was-not-built). No patience is short enough while lanes are tried in turn.

So a coordinator now [tries all lanes at once](../scouts.md), with one request each, and gives no load to a lane in doubt. Both cases keep 99.59% or more on ten seeds. The promise needs 98.3%, and their bars rose from 80 to 99%.

**Cost.** A false alarm sends up to about 25 requests alone, some on far lanes, once a second at most.

A search then took about 16 new calls, so it was slow where a coordinator had few. With 134 a second at each of seven, 97 to 224 were late where the promise allows 93. Since [hedges race](../votes.md), scouts are copies of a stuck request, and about 36 are late.

**What is left,** as limits against broken parties.

- A party that signs scouts and withholds larger batches is still found only by hedges. So is any, when over 16 coordinators are sending.
- If one of the sound four stumbles meanwhile, the load goes back to the broken lanes for about half a second.

Real processes ran `sites/steady` at 3% of its load, with JSON callers, in builds whose parties 1, 4 and 6 were made to withhold their shares. In three runs each, in turns, 169, 202 and 423 calls were late at the fault before, and 45, 64 and 61 after. The promise allows 90. Slow syncs fell on the fault in the third run before, and made 243 more calls late in the third run after, seven seconds past it.

**Tests** in `internal/testing/sim`: those two cases of `TestControllersKeepTheirBars`, `TestPartiesThatWithholdGetOnlyScoutsUntilTheySignAgain` and `TestFewCallsStayInTimeWhenThreePartiesBeginToWithhold`.

State: fixed
