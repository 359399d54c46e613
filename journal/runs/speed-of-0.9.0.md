# The speed of 0.9.0

Four workloads across three sites, each run three times in turns with 0.8.0. Every run is here, in the order it was made.
0.9.0 meets none of the four bars in every run. Three runs a side show no gain in the worst 10 s that exceeds 0.8.0's range.

| Workload | Bar, within 250 ms | 0.8.0, worst 10 s | 0.9.0, worst 10 s | 0.9.0 passed | Cores withheld |
|---|---|---|---|---|---|
| `machines-lose-power` | 99.7% in any 10 s | 0.85 to 10.97% | 2.93 to 30.20% | 0 of 3 | 1.0 to 5.0 |
| `machines-freeze` | 99.7% in any 10 s | 78.25 to 99.54% | 99.53 to 99.55% | 0 of 3 | 0.0 to 0.6 |
| `coordinator-restarts` | 99% in each 10 s | 91.73 to 95.89% | 95.21 to 96.33% | 0 of 3 | 0.0 to 0.6 |
| `lost-sites` | 99% in each 10 s | 98.58 to 99.94% | 98.50 to 99.98% | 2 of 3, as did 0.8.0 | 0.0 to 0.1 |

The check `none_lost` failed in two runs of `machines-lose-power`, one of each release: see [Safety checks](#safety-checks).

## The machine and the commands

Each comparison had a fresh virtual machine with 32 cores and 128 GiB, on a host with other tenants. The CPU calls itself
`AMD EPYC`, and has **no AVX-512**. It was family 25, model 1, except under `machines-lose-power`, where neither was recorded.
All seven parties, their coordinators and the harness share the machine.

"0.8.0" is `fb8e83db` with one change: the harness's links run in a process of their own, as they do in 0.9.0's harness.
No workload or bar was changed, and there were no warm-up runs. As root:

```sh
make build
bin/oncesig-harness run workloads/network/machines-lose-power.json --callers-at-sites   # 0.9.0 at 6c88301a
bin/oncesig-harness run workloads/network/machines-freeze.json --callers-at-sites       # 0.9.0 at 67834132
bin/oncesig-harness run workloads/network/coordinator-restarts.json                     # 0.9.0 at 5c94db3a
bin/oncesig-harness run workloads/network/lost-sites.json --api sdk                     # 0.9.0 at 5c94db3a
```

The last two commits differ only in tests and docs. `6c88301a` lacks two changes that they have: `94b13c18`, to when a load roams,
and `cbc6443d`, to the pacing of a leap.

"Withheld" is the CPU that the host kept from the machine, in cores. "Sync" is the slowest of the harness's test syncs.
"Cost" is the cluster's CPU for a signature, in verifications (V). Every workload offers about 30,000 requests a second.

## Machines lose power

Three machines lose power at 10 s and return at 22 s. Another three do so at 42 and 54 s.
The bars are 99.7% of the SDK's calls in any 10 s, 99% of its retries and of JSON calls, every attempt answered in 1 s, and at most 5 requests unsigned.

| Run | Withheld | Sync, ms | SDK, worst 10 s | Retries | JSON | No answer in 1 s | Unsigned | Of them in doubt | Cost, V |
|---|---|---|---|---|---|---|---|---|---|
| 0.8.0, 1 | 5.0 | 35 | 0.85% | 3.42% | 2.22% | 15,892 | 67,621 | 57,927 | 5.29 |
| 0.9.0, 1 | 1.1 | 19 | 12.62% | 38.41% | 17.46% | 0 | 18,499 | 16,793 | 4.81 |
| 0.8.0, 2 | 3.2 | 16 | 1.04% | 6.28% | 2.65% | 6,528 | 1,289 | 1,277 | 5.14 |
| 0.9.0, 2 | 3.4 | 33 | 2.93% | 20.49% | 4.69% | 267 | 62,660 | 24,945 | 5.05 |
| 0.8.0, 3 | 3.0 | 29 | 10.97% | 47.46% | 13.06% | 0 | 572 | 535 | 4.95 |
| 0.9.0, 3 | 1.0 | 18 | 30.20% | 66.38% | 35.95% | 0 | 210 | 203 | 4.94 |

The percentage of all calls in time, in each 10 s, and how soon the harness sent 99% of calls after they were due:

| Run | From 0 s | 10 s | 20 s | 30 s | 40 s | 50 s | 60 s | Sent within, ms |
|---|---|---|---|---|---|---|---|---|
| 0.8.0, 1 | 33.31 | 39.48 | 4.19 | 3.49 | 68.83 | 45.67 | 9.19 | 729 |
| 0.9.0, 1 | 12.67 | 92.90 | 49.45 | 98.50 | 97.99 | 93.87 | 98.32 | 164 |
| 0.8.0, 2 | 99.32 | 99.41 | 41.37 | 47.59 | 76.67 | 36.58 | 3.55 | 414 |
| 0.9.0, 2 | 10.00 | 59.22 | 31.21 | 6.78 | 69.17 | 65.53 | 42.95 | 207 |
| 0.8.0, 3 | 99.13 | 99.64 | 29.62 | 16.64 | 69.36 | 47.91 | 18.87 | 131 |
| 0.9.0, 3 | 99.32 | 99.52 | 60.77 | 31.67 | 89.09 | 62.20 | 62.30 | 87 |

- The host was busy, and the harness was itself late. The host withheld less in two of 0.9.0's runs than in any of 0.8.0's, so these runs do not rank the releases.
- Three runs collapsed before any fault, and two of them were 0.9.0's.
- 0.9.0 can still collapse at a return. Its third run kept 99.5% with three machines down. Then 355,558 calls were late from 22.2 to 43.2 s,
  and 228,053 from 53.9 s to the end. Most of those spent longest waiting for receipts, which took about 120 ms on average.

## Machines freeze

Three machines freeze at 10 s and wake at 22 s. Another three do so at 42 and 54 s. The bars are the same, and 99.7% allows about 900 late calls in 10 s.

| Run | Withheld | Sync, ms | SDK, worst 10 s | Retries | JSON | Late at each freeze | Late at each waking | Cost, V |
|---|---|---|---|---|---|---|---|---|
| 0.8.0, 1 | 0.6 | 14 | 78.25% | 88.06% | 83.09% | 1,843; 1,644 | 64,926; few | 4.34 |
| 0.9.0, 1 | 0.1 | 3 | 99.54% | 99.71% | 99.19% | 1,355; 1,108 | few; 125 | 4.53 |
| 0.8.0, 2 | 0.1 | 5 | 99.54% | 99.83% | 99.22% | 1,251; 1,250 | few; 1,368 | 4.32 |
| 0.9.0, 2 | 0.3 | 10 | 99.53% | 99.77% | 99.06% | 1,427; 1,255 | few; 71 | 4.35 |
| 0.8.0, 3 | 0.1 | 6 | 99.46% | 99.72% | 99.26% | 1,625; 1,026 | 123; few | 4.48 |
| 0.9.0, 3 | 0.0 | 5 | 99.55% | 99.78% | 99.19% | 1,359; 1,073 | 40; few | 4.33 |

"Few" means that the waking was not among the run's three largest late spells. The smaller spells together held 537 calls in 0.8.0's first run,
and under 100 in each other run. Every request was signed, and every attempt answered in 1 s.

0.9.0 misses only the 99.7%, and misses it at the freeze itself. No waking made more than 125 of its calls late, where two of 0.8.0's six made over 1,000 late.

## Coordinators restart

Three coordinators are killed for a second at 13 s, and another three at 25 s. The bar is 99% in each 10 s, which every run missed.

| Run | Withheld | Sync, ms | From 0 s | 10 s | 20 s | 30 s | Late at each restart | Unsigned | Cost, V |
|---|---|---|---|---|---|---|---|---|---|
| 0.8.0, 1 | 0.6 | 8 | 100.00 | 98.94 | 91.73 | 99.90 | 3,158; 17,641 | 7,171 | 5.20 |
| 0.9.0, 1 | 0.0 | 7 | 100.00 | 98.51 | 96.33 | 100.00 | 4,444; 10,550 | 456 | 5.05 |
| 0.8.0, 2 | 0.1 | 5 | 100.00 | 99.05 | 95.49 | 100.00 | 2,831; 11,179 | 2,365 | 5.22 |
| 0.9.0, 2 | 0.1 | 7 | 99.97 | 98.98 | 95.21 | 100.00 | 3,029; 11,309 | 3,072 | 5.06 |
| 0.8.0, 3 | 0.0 | 12 | 99.99 | 99.24 | 95.89 | 100.00 | 2,269; 10,699 | 1,638 | 4.95 |
| 0.9.0, 3 | 0.0 | 6 | 100.00 | 99.14 | 96.20 | 100.00 | 2,549; 8,223 | 3,170 | 4.92 |

No request ended in doubt. From 10 to 20 s, 0.9.0 was a little behind 0.8.0 in each pair, though their ranges overlap.

## A site is lost

A site freezes from 13 to 23 s, and is cut off from 33 to 43 s. The bar is 99% in each 10 s.

| Run | Withheld | Sync, ms | From 0 s | 10 s | 20 s | 30 s | 40 s | Cost, V | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 0.8.0, 1 | 0.1 | 3 | 99.99 | 99.99 | 100.00 | 99.89 | 100.00 | 4.32 | Pass |
| 0.9.0, 1 | 0.0 | 3 | 100.00 | 100.00 | 100.00 | 99.98 | 100.00 | 4.07 | Pass |
| 0.8.0, 2 | 0.1 | 5 | 99.98 | 99.95 | 98.58 | 99.84 | 100.00 | 4.23 | Miss |
| 0.9.0, 2 | 0.0 | 4 | 100.00 | 100.00 | 98.50 | 99.59 | 100.00 | 4.23 | Miss |
| 0.8.0, 3 | 0.0 | 4 | 99.99 | 99.97 | 99.94 | 99.98 | 100.00 | 4.27 | Pass |
| 0.9.0, 3 | 0.0 | 7 | 99.95 | 99.98 | 100.00 | 99.82 | 100.00 | 4.15 | Pass |

Both misses came in the second after the site woke, when 4,264 calls were late in 0.8.0 and 4,512 in 0.9.0. Every request was signed.

## Safety checks

`no_nonce_reuse`, `valid`, `one_signature`, `stale_waits` and `no_whole_key` passed in all 24 runs above.
Only `machines-lose-power` checks `none_lost`. It failed in 0.8.0's first run and in 0.9.0's second:

```text
none_lost: 284 of the 36146 signatures from around a power loss were not given again; asked for a few at a time, 284 of those were
none_lost: 2620 of the 35439 signatures from around a power loss were not given again; asked for a few at a time, 2620 of those were
```

So every signature was given again in the end. These were the two runs with the most CPU withheld. Why the first asking failed was not traced.

## Not measured

- `sites/threefold --keys 6000` was begun three times with 0.9.0, in turns with a trial of another overload controller (`0ffb8782`).
  All six runs were cut off at a limit of 64 s, which was set too short. They gave no figures and no verdicts on safety.
- That controller was not run under a failover or a return.
- `machines-lose-power` was not run on a quiet host, nor with 0.9.0's last two changes.
- Not run here: `power-losses`, `bursts`, `overload`, jobs, the peak with every core losing 10%, seven 4-core machines,
  the CPU for a signature in the `peak` workload, and anything on a CPU with AVX-512.
