# The final check of release 0.8.0

A model that had written none of the code ran the testers' scripts, the attacks, the races and fresh seeds, on a 32-core machine. It then wrote one fix, which is named below. Each script had three cores, or eight if it asks for them.

## First pass, on `f435c69c`

Other work shared the machine, with a load average of 100 to 290.

| Run | Result |
|---|---|
| The 36 scripts that failed at 0.7.0 | 34 held. The other two are known issues: [`concurrent-freezes-pass-limit`](../bugs/concurrent-freezes-pass-limit.md) and [`file-store-late-on-slower-disk`](../bugs/file-store-late-on-slower-disk.md). |
| The 223 scripts that 0.7.0 had mended | 221 held, and two could not test. `approver-list-stalls-all-parties` met a gap of 1,032 ms before its trigger, on the starved machine. `second-approver-start-erases-ledger` was outdated. |
| 4,300 storms from seed 73,000,000 | None failed |
| 1,100 with `bip445`, from 73,050,000 | None failed |
| 4,300 sagas from 73,000,000 | **Three failed,** each with a confirmed key called unknown. Seed 73002240 was [a wrong answer of the product](../bugs/repeated-handover-hides-lost-key.md). Seeds 73001469 and 73002565 were [the ledger's fault](../bugs/saga-recalls-key-that-was-given-up.md). Both faults are mended. |
| Six of the eight safety workloads with `bip445`, at `--scale 0.05`, on `665f22cc` | They shared nine cores with each other and with builds. No real build broke a rule, but three workloads failed, since no run drew on nonces that another had claimed. Those were the real builds of `all-forked` and `clones-race`, and the broken one of `all-rolled-back`, each at about 300 signatures a second of 1,500. |

## With the fix, on `7f2460fa`

The machine was still shared.

| Run | Result |
|---|---|
| Those three seeds, and 8,625 fresh sagas | None failed |
| The 36 controls | All held |
| `approver-list-stalls-all-parties` | It held, with no gap over 87 ms. |
| `attack`, with each curve | Shares were stolen from the unprotected builds, and none from the real one. |
| `clones-race` with `bip445`, on six cores of its own | The real build passed at the full 1,500 a second, and the broken one was caught. So the later runs of these workloads have six cores each. |

## The adapted scripts

[These patches](../cases) apply to the testers' scripts. Two are new. A second model read them, the fix and the change to the ledger, and found each as strict or stricter.

| Patch | Change | Still strict? |
|---|---|---|
| `second-approver-start-erases-ledger` | It asks the Solana example to approve jobs, since that no longer takes request IDs. | With the ledger's lock removed it fails: 30,001 approvals against a limit of 30,000. |
| `no-excuses` | Five scripts excused a fault if the manual had, or lacked, some sentence. Two read a page that is gone, and three could not fail. They now judge the product alone. | Stricter |
| `moved-pages` | It loses its parts for three of those five. | Unchanged |

## The reports with no script

| Report | Covered by |
|---|---|
| [`balancer-fails-on-haproxy-3-3`](../bugs/balancer-fails-on-haproxy-3-3.md) | `TestTheBalancerChecksEachGatewaysName`, on HAProxy 2.6 in the gate. It ran once on 3.3 when the fault was mended, and not in this check: neither Debian 12 nor conda-forge offered a newer one. |
| [`early-upgraded-owner-cannot-freeze`](../bugs/early-upgraded-owner-cannot-freeze.md) | `TestAFreezeThatPartiesAreTooOldForNamesTheUpgrade`, which plays 0.6.0's refusal. No real cluster of 0.6.0 was tried in this check. |
| [`going-back-with-kept-job-file-signs-again`](../bugs/going-back-with-kept-job-file-signs-again.md) | The upgrade's steps, `TestADumpFromBeforeTheUpgradeTakesNoLostJob` and `TestAnEarlierReleaseFindsNoStoreInAMigratedOne`. A released program still accepts its own old file. |
