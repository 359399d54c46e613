# Where most parties stall, a brief silence means little

**Stands.** The code is in `internal/coordinator/judge`.

## The problem

In the simulated case `jitter`, every process stalls for up to 90 ms, twice a second. Its bar is 99% in time, and some seeds had 98.85 or 99.15%, so any change could fail the gate.

A trace of each late call showed coordinators fleeing stalls. A party that had stalled counted as likely to do so again, so they moved to far lanes, whose members stall just as often. Three stalls at once passed for deaths, and the hedge threw away a batch that was nearly done.

## The options

Each ran on twelve or twenty seeds of 12 s, at an eighth of the rate with parties an eighth as fast. The first row has six seeds.

| Option | Late | Over 200 ms |
|---|---|---|
| None | 0.23% | |
| Once four parties have stalled in three seconds, hold nothing against them and see no outage | 0.17 and 0.21% | 0.92% |
| ... and count an eighth of a lateness, and wait 48 ms longer for a silent party | 0.10% | 0.69% |
| ... and discount the delays that lanes report | 0.08% | 0.56% |
| One allowance of 48 ms in place of those, off every lateness and delay | 0.14% | 0.70% |
| **... and twice that before a batch is given up** | 0.06% | 0.53% |

The last is kept. It is one number, and three deaths are still seen as an outage.

On twenty seeds of the real case it had a mean of 99.85%. The worst were 99.27, 99.38 and 99.60%. In the first two, the far site was [stuck on a far lane](failover-backlog.md#what-the-traces-showed). In the third, the stalls had only just begun. With the far lane mended, the worst of the gate's ten seeds rose from 99.33% to 99.87%.

## The price

Three machines that die amid such stalls are noticed 48 ms later. A coordinator that has calls waiting for room makes no allowance, since its delays are real queues.
