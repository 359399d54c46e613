# Records of runs and reviews

| Entry | Holds |
|---|---|
| [The baseline](baseline.md) | The first version that signed, and another FROST library, for comparison |
| [What the cheaper paths save together](cpu-against-0.5.0.md) | CPU and latency in turns with release 0.5.0 |
| [The manual's earlier figures](earlier-figures.md) | Single calls, operations on keys, many connections and Vault, mostly at release 0.4.0 |
| [The manual's figures at 0.7.0](figures-of-0.7.0.md) | The page on performance before it was shortened |
| [What each release changed](changes-to-0.7.0.md) | The whole changelog up to 0.7.0 |
| [Measurements](measurements.md) | The runs behind the manual's figures, with those that failed |
| [The runs on one machine](one-machine-runs.md) | The runs behind the manual's page for one machine, with those that failed, and the figures that it held before |
| [The runs across sites](sites-runs.md) | The runs behind the manual's page on sites, and the workloads that did not run |
| [Failover runs](failover-runs.md) | The runs behind the decisions on failover |
| [The independent check](independent-check.md), and [its runs](promise-runs.md) | What a checker that shares no code with the harness found, and where it was wrong itself |
| [Checking the new features](checking-the-new-features.md) | A model's record of jobs, imports, freezes, cells, power cuts and keys on disk, with its misses |
| [Checking the witness and the facts](witness-and-facts.md) | Two models' attempts to break rules 40 and 41, the testers' scripts, and the lines by layer |
| [Checking the release](release-check.md) | The upgrade from 0.5.0, the archive, the old bugs' cases, and the lines of code |
| [A review of the cryptography](crypto-review.md) | The faults that a language model found by reading. It is not an outside review. |
| [Operating it](operating.md) | What went wrong when the manual was followed from start to end |
| [Real power losses on seven machines](seven-machines-lose-power.md) | No signature was seen to be lost. The worst 10 s had 97 to 99% in time, and under 30% on slower machines. |
| [One and three cells on separate machines](cells-on-separate-machines.md) | 300,000 and 500,000 a second, with 82 to 97% in time in the worst 10 s; where three cells stop; and jobs |
| [Votes, jobs and the packages on real processes](votes-tested.md) | One crash, and no second signature. Random faults missed two planted breaks that aimed bursts caught. |
| [Approvals, listings and two cells on real processes](approvals-tested.md) | No wrong answer. IDs in doubt that the manual had ruled out, and keys that are slow to come. |
| [The final record under faults](final-record.md) | No wrong answer, at the peak too, where the worst 10 s had 97% and 75% in time. One cause is mended. |
| [Votes on seven separate machines](votes-on-separate-machines.md) | In turns with release 0.7.0, on 4 and 8 cores |
| [Taproot, read against the BIPs](taproot-review.md) | No fault in the signing. Two departures were missing from the manual. |
| [A custodian's walk through the manual](custodian-walk.md) | A model went from nothing to a payout service with a limit, an audit and fresh shares: the counts of commands, and what stopped it |
| [The final check of 0.8.0](final-check.md) | The old bugs' scripts, the attacks, the races and fresh seeds, with the runs that failed |
| [The size of 0.8.0](final-size.md) | The lines by layer, before and after |
| The newer harness on 0.7.0, [for jobs](harness-for-0.7.0-jobs.patch) and [for pacing](harness-for-0.7.0-pacing.patch) | Patches for `5ab77c87`, with which it ran in turns with later builds |
| [The upgrade to 0.8.0](final-upgrade.md) | A loaded cluster of 0.7.0 with its programs, killed migrations, the archive, and the audit of jobs against what they had to show |
| [The final figures of 0.8.0](final-figures.md) | Each bar on speed, with its runs and the CPU that hosts withheld. Many were missed, and some not run. |
| [The first testers of 0.9.0](first-testers-of-0.9.0.md) | What seven model testers ran and found, the tests that became weaker, and the leads |
| [The speed of 0.9.0](speed-of-0.9.0.md) | Each bar on speed, in turns with 0.8.0, with the CPU that hosts withheld |
| [The limits of 0.9.0](limits-of-0.9.0.md) | Half an hour, ten million keys, 300 gateways, twenty million rows and three cells, on separate machines. Two bugs, and several misses. |
| [The later testers of 0.9.0](later-testers-of-0.9.0.md) | What they ran and found, their leads, and the overload limit in turns with the window |
