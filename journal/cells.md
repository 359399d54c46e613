# Eight cells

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

A party that starts with no keys now waits for its own number in the other cells, for as long as they keep delivering. The same run then refused ten requests as the cell came back. We think those are the cold start described in failover.md.

## How linear

We loaded 1, 2, 4 and 8 cells of one deployment, rather than make a million keys four times. So the one-cell figure carries the links of 24 coordinators. It holds 105,000/s within the latency bar, where a lone cell with 60,000 keys begins to refuse at 135,000/s; those are different measures, and we did not take the first for a lone cell.

Four cells held 105,000/s each and eight held 90,000/s. At 105,000/s each, eight signed 793,000/s and missed the bar, from cold coordinators. Some coordinator machines had lost up to 6% of their time to their hosts, and with an even split the slowest sets the tail. Sending new IDs away from an overloaded home cell is the next thing to try.
