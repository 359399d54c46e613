# A party's small heap may grow by 256 MiB between collections

**Stands.**

A party collected whenever its heap had doubled. With 60,000 keys it holds under 100 MB, so at the peak it collected about every second. That was the largest item of the profile outside the arithmetic that needed no new format. It now uses the coordinator's rule with other numbers: a heap grows fivefold, by at most 256 MiB, or doubles if that is more. So a large party is as it was, and `memory` still bounds both.

## Runs

Two clusters ran side by side for 14 s, on 12 cores each of an AMD EPYC with AVX-512, with pools of a million and disks in memory. The host withheld 0.1 cores at most, but 1.2 from each of the last pair. Collection is the parties' marking and sweeping, as a share of all nodes' samples.

| Load | Build | µs a signature | V | Collection, % | A party's peak RSS, MiB |
|---|---|---|---|---|---|
| The peak on shared streams | 0.8.0 | 179 | 2.82 | | |
| | `da91c571` | 169 | 2.86 | | |
| The same | `da91c571` | 185 | 2.91 | 4.1 | 303 |
| | **With the change** | 156 | 2.40 | 1.4 | 404 |
| Three down, across sites | 0.8.0 | 164 | 2.41 | 2.2 | 272 |
| | **With the change** | 154 | 2.33 | 1.2 | 409 |
| The SDK, at 18,000 a second | 0.8.0 | 271 | 4.16 | | 227 |
| | With the change, and all of `e2453b30` | 247 | 3.76 | | 390 |

**The change gains 1 to 3% by itself,** as the column for collection shows, and costs 100 to 160 MiB. The second pair overstates it: other work took the old build's cores, and it fell behind. **The fixes since 0.8.0 cost nothing that the first pair can show.**

A pair through the SDK at the full rate overloaded both sets of cores. It cost 3.91 V at 0.8.0, and 3.54 with a heap that always grew fivefold, where a party's RSS reached 696 MiB. Hence the bound.

Alone on 24 cores and a real disk, `roofline workloads/peak.json --connections 1 --seconds 20` gave 157 µs, or **2.57 V**, with 0.2 cores withheld. The aim of 3.3 V is twice the limit with AVX2, which we did not run. With AVX-512 that command counts a limit of 0.55 V, so the cluster takes 4.7 times that.

## What stands in the way

Outside the arithmetic, no function has 3% of the samples, with seven parties up or with four.

| Not taken | Share of all samples | Why |
|---|---|---|
| Fewer threads for a party | Its sleeping and waking are 4% in all | Argued. It would spend the slack that a failover needs. |
| Reusing a batch's memory | No place that allocates has over 0.4% | Many changes, and one of the largest is in `safety` |
| Inverting public values in variable time | 0.7% | New arithmetic |
| Finding keys | 1.7% | Misses of the cache, which are already fetched together |
