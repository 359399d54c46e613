# Checking the release

These ran at `487a6ba0`, unless a row says otherwise. [The record of promises](checking-the-new-features.md#the-whole-check-after-the-last-fix) has a page of its own.

| Check | Result |
|---|---|
| `.ci/run`, with a warm build cache and beside other work | 1,088 jobs passed, in 1,030 s and 27,022 CPU-s |
| A cluster of 0.5.0 upgrades in two halves at 1,000 a second (`TestUpgradeInTwoHalves -from`) | Passed. 60 of 20,378 requests failed, as some must when the fourth party restarts. |
| A worker that was built on 0.5.0's SDK | It signs |
| The release archive, outside the checkout | It signs |
| 30,000 jobs a second on PostgreSQL, for 25 s | All in time, with a p99 of 95 ms, and 565 bytes stored for each |
| Scripts that show 41 bugs of 0.5.0, at `42124be8` | 40 held. The other found [a fault](../bugs/quick-roll-closes-fresh-ids.md), now fixed. |
| Scripts that show 145 earlier bugs, at `cfdbd314` | 136 held. The other nine could not set up their clusters or workers. |

Six of those nine add a setting to the end of a file that `oncesig dev` wrote. That now ended in a `[jobs]` table, which the setting joined. A person would do the same, so the table is now saved on one line. The other three needed a step from the changelog: a `namespace` for an added gateway, or the TypeScript example's new arguments.

## Lines

These count Go, TypeScript and Python. Files are sorted by their paths, so a feature's lines in an older file count as the rest of the product.

| | 0.5.0 | Now |
|---|---|---|
| New features: jobs, the two packages, moving keys, freezes and `audit find` | | 8,200 |
| The rest of the product | 76,600 | 100,400 |
| Test tools and benchmarks | 28,500 | 33,300 |
| Tests | 54,200 | 76,900 |
| Generated | 10,300 | 11,000 |

We had meant to have fewer mechanisms, and the code grew instead. The second row has the one log, keys on disk, the copying of signatures, ballots for labels and streaming tools. There are still several rigs, two simulators, and several ways to spread a signature.
