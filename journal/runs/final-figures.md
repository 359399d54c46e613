# The final figures of 0.8.0

We wanted every row in turns with `5ab77c87`, three times. **Only the three rows on CPU had that, and on a host too starved to compare them.** Most others are one run, and some have none. [The last section](#after-the-last-fix) adds runs of a later commit. No run gave a wrong signature, a second one, or a reused nonce.

## Method

Each run had a 32-core EPYC guest to itself, where V was 68 to 96 µs. Workloads are whole and as written, with no `--harness-first`, unless a row gives its length. `5ab77c87` had the newer harness's [jobs](harness-for-0.7.0-jobs.patch) and [faults](harness-for-0.7.0-pacing.patch). Brackets hold the seconds of CPU that the host withheld, by `/proc/stat`. With a star that includes the set-up, and otherwise it is during the load. The build is `26e121f4` unless a row names another.

After one starved host, we tried each for five seconds first, and left one that withheld a quarter. No run was dropped.

## Votes

| Row | Bar | Runs | Verdict |
|---|---|---|---|
| `machines-lose-power --callers-at-sites` | 99.7% | 0% (621); 94.63% (12), with none unsigned | **Missed** |
| `machines-freeze --callers-at-sites` | 99.7% | 99.20% (1), and 98.97% of JSON calls; none unsigned | **Missed** |
| The SDK's median with three down, at sites a and c | 115 and 165 ms | 109 and 162, with 127 at b (0) | Met |
| `far` | 99% | 99.76% (5). With three down, which it does not judge, 18%. | Met |
| `slow-disks` | 99% | 99.75% (4) | Met |
| `power-losses` | 99% | 95.06% (19) | **Missed** |
| `coordinator-restarts` | 99% | 95.31% (4) | **Missed** |
| `lost-sites`, `slow-machine`, `lossy-machine`, `heavy-loss` | 99% | [Run later](#after-the-last-fix) | |

The medians are of `machines-lose-power` with a stream for each site, and m1, m4 and m6 down from two seconds before its 10 s of load.

The second run of `machines-lose-power` had about 2,300 and 1,300 calls late in the worst seconds of its two faults. Its miss came after the second return, with 2,200 to 4,700 late in each of four separate seconds, in which little was withheld. That is not traced.

**The first run collapsed, with nine cores withheld, and ended with 138,611 IDs unsigned, 136,242 of them in doubt.** Every signature that had been given around the power losses was given again.

## CPU, in turns

These are `peak.json` and `1k.json` for 10 s, against `323477b1`, in µs for a signature. A dagger marks a run that kept under 99% in time. The host often withheld 10 to 17 cores, which moved the figures more than the builds did.

| Row | Bar | `5ab77c87` | New | Verdict |
|---|---|---|---|---|
| The SDK | 0.85 of the old | 682† (524*), 538† (232*), 786† (491*) | 523† (440*), 309 (49*), 549† (321*) | Not shown. [Earlier](../votes.md#on-real-processes), 0.86. |
| Shared streams | 1.05 for votes, and 0.87 for load | 335† (227*), 268 (217*), 399† (295*) | 410† (356*), 323 (142*), 333 (150*) | Not shown. [Earlier](../rounds.md#the-result), 0.99. |
| 1,000 a second | 0.6 | 2,786 (76*), 3,410 (74*), 2,263 (17*) | 1,559 (67*), 1,202 (0*), 2,424 (80*) | Not shown. Earlier, 0.76. |

## Load

| Row | Bar | Run | Verdict |
|---|---|---|---|
| `shared-hosts` | 99% | 99.94% (3) | Met |
| `starved-return` | 99% a second after | 99.58% (6) | Met |
| `retry-storm` | 99% before and after | 100% and 99.11% (1) | Met |
| `overload` | 99% before and after; every answer in a second | 99.99% and 99.96% (16); 5,783 of 3,989,352 answers were later. Next to nothing was in time meanwhile, and the harness sent up to 2 s late. | **Missed** |
| `bursts` | 46% in each burst, 99% of `payments` in the second, and 99% between; every answer in 500 ms | 29%, 42% and 27%; 68%; 100% (3). 3,975 answers were later. | **Missed** |
| `threefold` | 90% of capacity; 99% a second after; every answer in 250 ms | 24.2%; 79.8% (0); 143,172 of 791,618 were later | **Missed** |
| 300 gateways; ten million cold keys; separate machines | | | Not run again |

## Jobs

| Row | Bar | Runs | Verdict |
|---|---|---|---|
| `jobs-through-kills --api json` | 99% | At `408e4cc1`, 98.99% (11*), 99.943% (3*) and 99.939% (5*). At `26e121f4`, 48% (141). | Met in two of four |
| The same at `5ab77c87` | | No result in 900 s (357*). Our runner waited on its output, and kept none. | Not in turns |
| `peak.json --connections 1` as jobs, 25 to 30 s | 99% | At `323477b1`, 39% (425*). At `26e121f4`, 100% (14), with a p99 of 152 ms, and 349 µs of the nodes. | Met in one of two |
| PostgreSQL's CPU at the peak | 1.2 V | Single jobs through kills: 1.08, 1.14 and 1.12 V, and 1.30 starved. Batches: 1.14, and 1.97 starved. | Met on quiet hosts |
| The same at 600 a second, at `323477b1` | Half a core | 0.60 (49*). Earlier, 0.49. | **Missed** in this run |
| 30 and 100 gateways; 60,000 in batches; overload; twenty million rows; Vault; the packages | | | Not run again |

The runs at `408e4cc1` were in turns with the build before the jobs' window, and [showed no regression](../where-jobs-wait.md#through-kills-in-turns).

## Taproot

`peak.json --connections 1 --seconds 10 --binding bip445 --path tr --scale 0.3334`, at `323477b1`, cost **15.97, 15.96 and 15.97 V, against a bar of 12.** It kept 100% (640*), 100% (18*) and 92.9% (470*) in time.

## After the last fix

`3a1cbd72` mends a batch that one outbid row stalled while three parties were down. It ran in turns with `26e121f4`, with `--callers-at-sites`. Each figure is the SDK's worst 10 s, and **all miss the bar of 99.7%.**

| Workload | `26e121f4` | `3a1cbd72` |
|---|---|---|
| `machines-freeze` | 86.50 (28), 99.39 (1), 99.16 (10) | 99.39 (14), 99.49 (1), 99.56 (2) |
| Late in the second after its second fault | 1,353; 380; 821 | Under 10 each time |
| `machines-lose-power` | 67.65 (47), 99.35 (1), 99.21 (1) | 94.39 (16), 97.90 (7), 91.97 (8) |
| The same, on another host | 94.82 (24), 94.62 (2) | 98.54 (45), 96.34 (2) |

The first run of `machines-lose-power` left 97 IDs unsigned, 91 of them in doubt, where 5 may be. No other left any.

So the fix shortens the lateness at a freeze. After three pairs it seemed to make returns worse, so we ran two more, which went the other way. **Both builds make thousands of calls late in single seconds of the nine after a return, even with little withheld.** That decides `machines-lose-power`, and is not traced.

These are single runs of `3a1cbd72`.

| Row | Bar | Run | Verdict |
|---|---|---|---|
| `lost-sites` | 99% | 98.54% (2), at the freeze | **Missed** |
| `heavy-loss` | 99% | 99.71% (2) | Met |
| `slow-machine` | 99% | 99.35% (27) | Met |
| `lossy-machine` | 99% | 99.999% (11) | Met |
| `jobs-through-kills --api json` | 99% | 99.78% (5); p99 178 ms; 411 µs of the nodes, and 92 of PostgreSQL | Met |
| `scripts/many-coordinators.sh 100 1` | 4 V | 5.03 V (1*), with 100% in time | **Missed** |

## Scripts

[timing-scripts.patch](timing-scripts.patch) has the scripts that ran these rows. [features-stripped-for-timing.patch](features-stripped-for-timing.patch) takes the timing and the listing's indexes out, to measure what they cost. Both are methods, and neither is for the product.
