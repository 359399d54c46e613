# Eight cells

**Stands.** The code is in `internal/coordinator/router`.

The aim was 300,000 signatures a second and 85% of linear, with a million keys. Eight cells passed 360,000/s at once. Finding their ceiling, and changing them under load, showed three faults.

## Standby cells filled the coordinator's memory

On a rising load, eight cells stuck at 600,000/s, though one alone reached 135,000/s. Coordinators cost 105 us a signature instead of 29, and held 628 MiB against a limit of 512. Of the live heap, 463 MiB was commitments.

A coordinator is meant to lease one lane of each cell but its own. It leased all 35 whenever any request was asleep, which a retry waiting for a result often is, and never gave them back. That is 36 MiB a cell at the least.

| | Ceiling | Coordinator CPU a signature | Memory |
|---|---|---|---|
| All lanes whenever a request sleeps (`50537c6`) | 600,000/s | 105 us | 628 MiB |
| One more lane for a request that has none, given back after 10 s (`e35bad6`) | 930,000/s | 28 us, at 720,000/s | 464 MiB |

Raising the limit would have hidden it until sixteen cells.

## Removing a cell moved everyone

Home was the coordinator's number modulo the number of cells. Going from eight to seven gave most coordinators a new home, where each started cold. That second's p99 was 696 ms, and 360 requests were refused in the next. Now a coordinator moves only from a cell that has left, or to one that is new (`189b120`): 237 ms, and none refused. The price is an uneven spread after a removal, until the coordinators restart.

## A new cell signed before it had the keys

A party counted as caught up once it had everything that three peers of its cell had. In a new cell they all have nothing. With few keys the copy from another cell wins that race, so no test saw it. A million keys take nine seconds, in which 126,000 requests were refused, and the window kept 97.3%.

A party that starts with no keys now waits for its own number in the other cells, for as long as they keep delivering. The same run then refused ten requests as the cell came back.

Two things were cold at that moment: its links (see "The first second" in failover.md), and its lanes, since a cell counted as ready with one block of nonces in one lane. A cell that could not sign for a second now gets five to stock up, if another can serve (`e4c8d05`). With both changes the run refused none of 21.6 million, and no second's p99 passed 140 ms. We did not try them apart.

## How linear

We loaded 1, 2, 4 and 8 cells of one deployment, rather than make a million keys four times. So the one-cell figure carries the links of 24 coordinators. It holds 105,000/s within the latency bar, where a lone cell with 60,000 keys begins to refuse at 135,000/s; those are different measures, and we did not take the first for a lone cell.

Four cells held 105,000/s each and eight held 90,000/s. At 105,000/s each, eight signed 793,000/s and missed the bar, from cold coordinators. Some coordinator machines had lost up to 6% of their time to their hosts, and with an even split the slowest sets the tail.

## Leaving an overloaded cell

A coordinator can tell a swamped cell from its own overload, since the parties report how long their jobs wait. The first design (`be0d5b5`) moved to an easy cell, one look in ten, whenever it was shedding and that wait was over 20 ms. It did harm. A step in load or a slow moment of the disks set it off, each move began cold, and the old cell's leases stayed: 140 MiB of commitments for each, so that the collector ran some 70 times a second.

| Eight cells, 1,200,000/s offered | Signed | Within 250 ms | Coordinator's memory |
|---|---|---|---|
| Move at once; 24 coordinators | 1,110,261/s | 86.9% | 600 MiB |
| Move after 2 s and free the old leases (`26946f8`); 48 coordinators | 1,191,753/s | 98.9% | 449 MiB |

Two things changed between those rows, so the gain is not all the patience's. With 300,000/s sent to one cell's coordinators, the second design signed about 165,000/s for four seconds, and 260,000 to 290,000/s from the twelfth on. It never stopped shedding. So it is a relief for an uneven split, and no substitute for spreading clients.

What missed in the second row was the first second: a step from nothing to 25,000/s at every coordinator. We suspected the 100 MiB of commitments that each then leases for its idle lanes. On one cell, stepping to 120,000/s, that second kept 88 to 97% in time as it was, 89 to 96% with those leases held back while the window was full, and 91 to 97% with none at all. So that was not it.

## Separate deployments

At `5b3bd8e` we made a million keys for each of 1, 2 and 4 cells, with two coordinators to a machine. The table gives the share within 250 ms.

| Offered to each cell | 1 cell | 2 cells | 4 cells |
|---|---|---|---|
| 120,000/s | 99.35% | 99.51%, and 4 answers after a second | 99.70% |
| 150,000/s | 99.59% | 99.87% | 99.81% |
| 180,000/s | 98.31% | 99.71% | 98.76% |

At `0270032`, four cells out of eight kept only 98.29% at 150,000/s each, just after all eight had kept 99.01% at that rate. By then their quotas were full, so every signer was deleting files as fast as it wrote them. We did not test whether that was the cause. Runs of 30 s from empty disks may therefore flatter a cell.

Two more runs on those eight cells were made, but their reports were lost with the machines: four cells at 120,000/s each, and a whole cell killed at 240,000/s. The plot of the eight went with them. The last figure for a killed cell is from `9e19a30`: its 7,884 requests of the next half second were refused with `retry`, and then 99.98% were in time.
