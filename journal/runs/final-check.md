# The final check of release 0.8.0

A model that had written none of the code ran the testers' scripts, the attacks, the races and fresh seeds, on a 32-core machine. It then wrote one fix, which is named below. Each script had three cores, or eight if it asks for them.

The rest of the check is in [the record under faults](final-record.md), [the upgrade](final-upgrade.md) and [the figures](final-figures.md).

**On the last code,** every script holds but for two known issues, and the attacks steal nothing. 20,000 storms and 5,000 with `bip445` pass. Two of 20,000 sagas fail, with no wrong answer. The check found and mended one wrong answer on the way.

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

## The whole check, on `26e121f4`

This commit had passed the gate. Eight scripts ran at once beside the simulator and other work, with a load average near 300.

| Run | Result |
|---|---|
| `attack`, with each curve | Both passed. Nothing was stolen from the real build. |
| `make races`' two workloads | Both passed, and the three broken builds were caught. |
| All eight safety workloads with `bip445`, at `--scale 0.05` | All passed, and the nine broken builds were caught. Their bars for time are not judged here. |
| The 36 scripts that failed at 0.7.0 | 33 held, one showed its known issue, and two could not test. |
| Their controls | 33 held, and three could not test. |
| `latency-metric-omits-job-store.sh` | Held |
| The 223 mended scripts | 219 held, **one failed,** and three could not test. |

Each script that failed or could not test, but for `concurrent-freezes-pass-limit`, then ran twice more on a less busy machine. No script's limit was changed.

| Script | In the check | Twice more | Cause |
|---|---|---|---|
| `sdk-jobs-stay-at-gateway-without-database` | **Failed:** 32 of 50 jobs were late | Held, with 1 and 0 late | Probably the machine, since 22 of 50 were then late at the sound gateway alone |
| `one-old-disk-hides-new-key` | Parties 4 to 7 did not finish the key | Held | Probably the machine: it must stop three parties within a window of 250 ms |
| `jobs-keep-old-database-password` | PostgreSQL did not start | Held | Not traced |
| `freeze-refused-after-over-a-second` | A key was read just after four parties had been told to pause | Held | Probably the machine: the answer was right, and a signal takes effect late on starved cores |
| `second-address-of-store-looks-restored`, and its control | No job was signed within 15 s of PostgreSQL's crash, in both at the same moment | Both held, through 12 crashes each time | Not traced. The script keeps no log of whether PostgreSQL had started. |
| `file-store-late-on-slower-disk` and its control, and the control of `mounted-job-file-fits-neither-release` | They could not delete their directory | The first showed its known issue, at 353 and 261 ms. The controls could not delete it in three runs of four. | The scripts' own: they unmount while a killed process still holds the volume. With `umount -l`, each control held three times of three. |

## Again, on `f276d384`

This is the last commit to pass the gate. The load average was 70 to 100.

| Run | Result |
|---|---|
| `attack`, with each curve, and `make races`' two workloads | All passed |
| The 36 scripts that failed at 0.7.0 | 34 held. The two known issues showed: 300 freezes against a limit of 200, and a median of 264 ms. |
| Their controls, and `latency-metric-omits-job-store.sh` | All held |
| The 223 mended scripts | 222 held. `prune-makes-file-store-slow` could not delete its directory, as above, which hid its verdict. With `umount -l` it held. |
| The safety workloads with `bip445` | Not run again |

On release 0.7.0, `second-address-of-store-looks-restored` and the adapted `jobs-need-wal-functions` both fail, as they should.

## Fresh seeds

The storms have clones, liars, power cuts and closed stamps. `3a1cbd72` adds one fix of two lines to `26e121f4`, for a vote that waited with three parties down. It has the same code as `f276d384`.

| Commit | Storms | With `bip445` | Sagas | Failed |
|---|---|---|---|---|
| `26e121f4`, from seed 65,228,850,000,000 | 5,800 | 1,450 | 5,750 | None |
| `3a1cbd72`, from seed 97,496,203,400,000 | 20,000 | 5,000 | 20,000 | Two sagas |

The seeds with `bip445` begin 50,000 later.

**Saga 97496203402365** [restored a backup that the real export refuses](../bugs/saga-restores-backup-that-export-refuses.md). The fault was the saga's, and a second model accepted its fix. That came after `f276d384`, so only this seed and the gate's own sagas have run with it.

**Saga 97496203413238 still fails:** a handover does not end. It shrinks to `2-of-3 97496203413238; slow e1; freeze first c1; succeed; wipe c1,c2; start e2,c1,c2; wait 4ms; rollback e1 A`. A coordinator with an empty disk runs just long enough to note the parties' tallies, and not to copy the freeze. Every party then loses that freeze. They raise `rolled_back` and refuse to hand over, as [the runbook](../../docs/runbook.md#keys-lost) says. The saga excuses that for a lost key, but not for a lost freeze, so we take the fault to be the saga's. Its full script passes if the coordinators get a second, or if that note is deleted too. To mend it, the ledger needs a `MayHaveLostKeys` for freezes.

## The adapted scripts

[These patches](../cases) apply to the testers' scripts. A second model read the first three below, the fix and the change to the ledger, and found each as strict or stricter.

| Patch | Change | Still strict? |
|---|---|---|
| `second-approver-start-erases-ledger` | It asks the Solana example to approve jobs, since that no longer takes request IDs. | With the ledger's lock removed it fails: 30,001 approvals against a limit of 30,000. |
| `no-excuses` | Five scripts excused a fault if the manual had, or lacked, some sentence. Two read a page that is gone, and three could not fail. They now judge the product alone. | Stricter |
| `moved-pages` | It loses its parts for three of those five. | Unchanged |
| `mounted-job-file-fits-neither-release` | It unmounts lazily, after its verdict. `no-excuses` later got the same change for `file-store-late-on-slower-disk`, and so did `prune-makes-file-store-slow`. | Only the cleaning up differs. |
| `second-address-of-store-looks-restored` | It prints PostgreSQL's log and the gateway's if it does not hold. | Only its output differs. |

## The reports with no script

| Report | Covered by |
|---|---|
| [`balancer-fails-on-haproxy-3-3`](../bugs/balancer-fails-on-haproxy-3-3.md) | `TestTheBalancerChecksEachGatewaysName`, on HAProxy 2.6 in the gate. It ran once on 3.3 when the fault was mended, and not in this check: neither Debian 12 nor conda-forge offered a newer one. |
| [`early-upgraded-owner-cannot-freeze`](../bugs/early-upgraded-owner-cannot-freeze.md) | `TestAFreezeThatPartiesAreTooOldForNamesTheUpgrade`, which plays 0.6.0's refusal. No real cluster of 0.6.0 was tried in this check. |
| [`going-back-with-kept-job-file-signs-again`](../bugs/going-back-with-kept-job-file-signs-again.md) | The upgrade's steps, `TestADumpFromBeforeTheUpgradeTakesNoLostJob` and `TestAnEarlierReleaseFindsNoStoreInAMigratedOne`. A released program still accepts its own old file. |
