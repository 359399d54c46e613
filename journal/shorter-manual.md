# Say each fact of the manual in one place

**Stands.**

At `5ab77c87` the manual had 45,200 words on 41 pages. It was regrouped into 20 pages, with a bar of 36,000 words, but with the new features it had 37,875.

This pass left about 35,600, by `wc -w README.md docs/*.md docs/*/*.md`, which counts code blocks and tables' bars too. That leaves out the changelog and `CONTRIBUTING.md`. The latter has 1,200 words, and was one of the pages when the bar was set, so with it the manual is still over.

| Way to shorten it | Verdict |
|---|---|
| Keep a fact on the page where a reader acts on it, and link there from the rest | Done. Warnings about keys and money stay on every page that needs them. |
| Leave to `--help`, the schema and `go doc ./client` what they already say | Done for flags, exit statuses and single fields |
| Leave the code's insides to its comments | Done; those details are below |
| Squeeze sentences further | Argued: earlier passes had left some that only their author could follow. A few were made longer. |
| Write tables without their outer bars, or move pages out of `docs` | Argued: it lowers the count, and shortens nothing. |

## What left the manual

All of this held in release 0.8.0. The rules keep their numbers and their force. A second reader put back five clauses on which answers depend.

| Subject | Detail |
|---|---|
| Leases | A coordinator gets a block's commitments with its lease. The owner makes one MAC for each other member of the lane. |
| Rule 12 | A signer that has no chosen signature after three seconds asks the other seats for it. One whose coordinator falls silent sends them its own. |
| Rule 27 | If a peer claims a version and cannot show it, only that peer's answer goes uncounted. |
| Rule 30 | With each stored result that it shows, a party says whether that is synced. |
| Rule 31 | Each final answer also waits for every party that answers in the usual time, and a coordinator that has just started gives the parties a second to link. Those waits can only withhold an answer. |
| | In a lookup by ID, a party that has lost its result's key is asked again with the one that others report. |
| Rule 32 | A party is *informed* once, since its start, it has caught up with all six peers, or with an informed one that has no unfinished runs, or the same ones. |
| | The signed count of runs names the run that restoring and copying keep last. |
| Rule 35 | In an import, each party adds a fresh token in place of a dealing. A run holds its keys as it holds its labels. |
| Rule 36 | A mark is a count and the owner's random bits. The count is the time since 2020 in seconds and 256ths, or the next one if that is higher. Past 2^31 it may only go up by one. |
| Rule 40 | Marks are synced in the log that has the claims. A party believes a gateway that has shown that it has the key. Gateways check a MAC. A store that is no longer used leaves a few. Replicas pass them on, and coordinators carry them to a successor. |
| Shares of a disk | The busiest client leaves free a sixteenth of the room, and an eighth of what much slower ones hold. If it would fill the room in half the retention, it leaves what they would add over the retention, up to a quarter. Slower clients leave less in proportion, and any may hold a third of what is free, or an even part among more that are as busy. If the room shrinks, the newest signatures count as just added. Stamps close once the open ones of a client that is over its share fill three quarters of its room. |
| Copies | A peer vouches for as many signatures of a stamp as it stored itself, or as four of its own peers vouched for. |
| Files | A running party writes those of `keys/confirmed/`, `ballots/` and `pending/` again if they go. A freeze in `frozen/` takes about 35 bytes, and reasons may take a quarter of the room for freezes. Pruning reads only the jobs that it forgets. |
| A rollback of every disk | No node can tell, since an enclave's sealed key keeps no count. |

Three figures went because they were of earlier builds: the [balancer's](balancer.md) 99.75% in time, the cost of [a million frozen keys](freezing-keys.md), and 3 s at most for a step of an export of 60,000 keys.
