# The later testers of 0.9.0

All were models, on real processes, with three to eight cores each of one machine. Their scripts are in [one patch](../cases/finds-at-the-limits.patch), and each find has a page among the [bugs](../bugs/README.md). The recorder's changes for this release are in [another](../cases/record-0.9.0.patch).

## On `e1e0f713`, just after the work on speed

| Part | Ran | Found |
|---|---|---|
| The core, and the changes for speed | 15 records with 48,388 IDs and 318 faults, and about 70 probes at up to 48,000 a second. Four cores signed about 20,000, so nothing ran at the peak. | No invalid or second signature, repeated nonce or untrue `never_signed` in the records. Two regressions of the overload limit, and a clone's second signature in an overload. |
| Jobs and clients | 153 races of two copies of a store, 21 restores under load, two upgrades, and 39,000 jobs through 131 faults, with TLS and HAProxy | Seven faults, six of them in `sqlstore`. Two gave a second signature, and one an untrue `never_signed`. The gateways' witness gave no caller two outcomes. |
| The operator's tools | Upgrades, successions, restores, full disks and the runbook's cures, mostly once each | Six faults, of which one gave a label a second key |

Five answers in the records broke a row, and the tester judged them excused by the manual: a hidden disk, a rollback of all seven, and a cancel that ended as `outcome_unknown`. It read four of them. The timed rows and `/readyz` broke only in the runs with overloads.

## On the fixes

| Part | Found |
|---|---|
| `sqlstore`, the limit, closing an ID, readiness and three commands | Nine faults, all in the new fixes, of which two stay open. Four gave a second signature. Two of their scripts now end at a refusal, as meant. Of 1,662 IDs that it left open beside dissenters, none was stuck. |
| Restores, freezes and a successor's policies | Four faults in about 45 scenarios. Two were wrong answers, of which one stays open. |
| Jobs across a succession, exports and room | Six faults. Two gave a second signature and an untrue `never_signed`. A lesser one stays open, and one was the manual's figure for a quiet client. |

## Leads

- In an overload on four cores, this release signed about 19,500 a second, and 0.8.0 23,000 to 25,000. That is one run.
- Bursts of 64 KiB messages at a round trip of 70 ms had 35% refused, and none in 0.8.0. That is one run, before the limit's two fixes.
- With a clone, the harness's `stale_waits` fails, in 0.8.0 too. The twins may share a ticket in the checker.
- A running `sqlstore` worker takes a new identity in silence if its table is emptied or made again.
- Copies of one `sqlstore` that are meant to part, as shards or from a template, now stop each other.
- A gateway with one revoked client, and one without room, probably says that it is ready.
- A gateway's `accept-loss` excuses later marks of a copy whose clock is behind.
- `jobs prune` says "forgot" without `--forget` too, and a killed `audit export` leaves a hidden file in `--dir`.
- A party on a volume of 24 MiB once ran out of space by itself.
- By reading, once a party holds 2,048 marks of `sqlstore`s, old ones that a gateway carries could evict marks that only a successor has.
- A client's room for streams twice seemed larger for a moment after churn.
- Not tried: systemd, Kubernetes, sealed secrets, imports and exports of keys, PgBouncer and three cells.

## The overload limit, in turns

Each comparison had a fresh 32-core EPYC with AVX2, and three runs a side. Every safety check passed, and no ID ended in doubt.

`sites/threefold.json --keys 6000`, at four to five times the parties' capacity:

| Build | In time, % of capacity (bar 90) | No answer in 250 ms (bar 0) | Worst second after, % (bar 99) |
|---|---|---|---|
| The window, `a9d0f186` | 12.9; 20.9; 15.9 | 136,760; 134,678; 142,829 | 96.1; 51.5; 99.8 |
| The limit, `e1e0f713` | 77.1; 67.0; 63.8 | 49,244; 45,005; 38,942 | 100; 99.8; 99.8 |
| The same, on another machine | 51.3; 54.9; 68.2 | 81,743; 57,198; 42,164 | 76.1; 99.2; 100 |
| In turns with that, [a first fix](../bugs/rise-in-load-is-refused-for-good.md), `1fd0786d` | 41.3; 37.7; 40.9 | 97,061; 99,809; 92,668 | 93.9; 87.1; 95.5 |

`network/machines-freeze.json --callers-at-sites`, in its worst 10 s:

| Build | The SDK, % (bar 99.7) | Retries (99) | JSON (99) |
|---|---|---|---|
| The window | 99.52; 99.67; 99.43 | 99.85; 99.77; 99.70 | 99.36; 99.33; 99.16 |
| The limit | 99.47; 99.55; 99.51 | 99.59; 99.80; 99.68 | 98.89; 99.02; 99.09 |

The host withheld 0.4 cores at most.

## The last build, in turns

`e1e0f713` and `3b19927f` are 70 commits apart, so these runs isolate no one change. The machine was as above, and every safety check passed.

| Load | `e1e0f713` | `3b19927f` |
|---|---|---|
| `threefold`: in time, % of capacity (bar 90) | 44.5; 64.0; 29.8 | 70.2; 68.9; 69.1 |
| No answer in 250 ms (bar 0) | 78,957; 41,145; 96,155 | 66,872; 47,613; 58,591 |
| Worst second after, % (bar 99) | 97.0; 99.7; 98.1 | 98.95; 99.7; 90.7 |
| `jobs-through-kills --api json`: worst 10 s, % (bar 99) | 65.4; 62.1; 60.2 | 60.8; 51.7; 61.6 |
| Median, ms | 158; 156; 162 | 197; 182; 205 |
| PostgreSQL's CPU for a job, µs | 144; 139; 137 | 137; 134; 139 |

Neither build carried the jobs on that machine, where V was 81 to 86 µs. Each worst window began as the killed nodes returned. 0.8.0 once kept 99.78% with 92 µs of PostgreSQL.

The same jobs then ran in turns with 0.8.0, on another such machine. **This release is slower.** The cause is not isolated: a job now has two more polls and a twin row.

| | 0.8.0 | `e32c2128` |
|---|---|---|
| Worst 10 s, % (bar 99) | 56.2; 97.8; 90.6 | 36.7; 46.4; 52.9 |
| Median, ms | 152; 98; 108 | 215; 199; 184 |
| PostgreSQL's CPU for a job, µs | 108; 99; 104 | 138; 138; 132 |
| Cores withheld | 1.0; 0.2; 0.5 | 0.2; 0.1; 0.1 |
