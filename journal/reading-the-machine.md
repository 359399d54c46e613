# Reading the machine and the settings

**Stands.** The code is in `internal/node/config` and `internal/party/space`.

## Memory

A party ignored its cgroup, and a coordinator `memory.high`. Both now take the least of the setting, both limits and the machine. Our library reads only
`memory.max`, so the soft limit is read through `procfs`. A setting above the limit is lowered and not refused, since the node then works.

A party's refusal named 337 MiB and then 359, because the room for names grows with the memory. It now solves for that, and allows for the 85% that
the collector is given: 459 MiB for the default pool. A coordinator's least was measured, with one cell and 4 s of JSON batches:

| `memory` | Collections | CPU, s | Signed |
|---|---|---|---|
| 64 MiB | 1,411 | 17.2 | 31,200 |
| 128 MiB | 58 | 3.5 | 68,100 |
| **192 MiB** | 15 | 2.5 | 54,300 |
| 1,024 MiB | 3 | 3.3 | 63,000 |

## A shared volume

Each party could grow to an eighth of its volume whatever was free, so seven of them and their reserves filled it. A party now only *keeps* that much, if it
once had it by right, and gives up half once the margin is being eaten.

A flat floor of a sixteenth failed the test of even shares: the floor had hidden a swing. Every party sees the same free space and makes up for all of a change, so seven
overshoot sixfold, and shares ran from 2.3 to 3.9 MB. Smaller journal files did not help. Averaging the budget over eight looks made it worse, 1.9 to 4.9 MB, since it added
lag to a loop. With the two floors, shares stay between 2.9 and 3.5 MB.

## The stated retention

Status said `0s` when it was 220 s. After a restart a file is kept for a 256th of the retention longer, 337 s by default, and deleting it early was dated by that.

Status also said 24 hours until the first deletion. It now divides the room by the last minute's rate. An average over all that is stored would be steadier, but would
hide a trial load behind a quiet night. The alarm waits until a quarter of the room is used, so that a burst on a large disk calls nobody.

## Overwritten files

Nothing read old results or journals, so overwriting them at all seven raised no alarm. Reading everything would take hours, so a party probes the first page of a few files every five
seconds. A crash leaves a page cut short or with sectors of zeros. Anything else is damage, and so is a store whose oldest and newest files are both blank. Not noticed: damage further into an old file,
and whole directories that are deleted at all seven while they are down.

## Settings

`"3M"` was lowered to three minutes, and `"1 5h"` lost its space. Durations are now read term by term, and a capital M counts only after hours. `"2.048 MiB"` is refused too.

`pool_start` stays, although only benchmarks gain from it: released workloads use it to start a run with a nearly empty pool.
