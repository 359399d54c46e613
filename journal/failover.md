# Failing over across sites

The bar: at 30,000 signatures a second over three sites, every 30 s window keeps 99% within 250 ms, and signing never stops for 300 ms. The setup is in docs/performance-sites.md.

We expected the first runs on separate machines to fail, because the same workloads had failed on one machine. They passed at `505f7a2`, unchanged. That one machine had been running at a load of 100 to 400, so its failures had said little about the design.

## Two triple power losses

| Commit | How the machines die | Worst window | Longest gap |
|---|---|---|---|
| `505f7a2` | Processes vanish, and the machine answers with resets | 99.49% | 251 ms |
| `505f7a2` | Cut off first, so nothing answers | 99.73% | 186 ms |
| `9e19a30` | Cut off first | 99.66% | 211 ms |
| `189b120` | Cut off first | 99.46% | 152 ms |

We guessed that silence would be the harder case. It was not: a coordinator acts on a late heartbeat either way. The gap is that wait plus one batch on a lane 70 ms wide, so there is little room under 300 ms for sites further apart.

Recovery is paid for in nonces. These runs made 6.1 to 6.4 for each share, against 1.02 all up, since every restart burns lanes and two at once burn the reserves.

## The one failed window

At `e35bad6`, the window with a killed western coordinator kept 98.06%. The kill was not the cause. Three seconds after it, the two central coordinators refused 8,510 requests and the others none. They share a machine. Its once-a-second reading, from a third process, came 94 ms late just then instead of 10, and each coordinator's CPU time rose by about a fifth at an even load. We read that as the host starving the machine.

Each of the two had also hedged about 12,000 requests in the run, twice as many as the others. When the delay is the coordinator's own, every link looks late, and a hedge throws away shares that are already in the socket. So `8df1f7e` hedges an overdue batch only while four links are punctual. A batch whose member is gone is still hedged at once.

The same faults then passed twice. That does not prove the fix, because we did not reproduce the starvation.

## The first second

A step from idle to 30,000/s refused 600 to 2,900 requests at about 0.7 s, and failed a 9.5 s window with 98.81%. A western coordinator needs 320 requests in flight and started with a window of 512, so one slow first batch could leave it below its load for long enough to shed.

| | Refused | First 9.5 s |
|---|---|---|
| Window of 512 | 1,154 | 98.81% |
| Plus 40 for each millisecond of the lane's trips (`d82cb49`) | 0 | 99.33% |

Most of the refusals went (one later run had 76, for their deadline), and that second's p99 is still 400 to 700 ms. Why the first batches are slow is open. One suspect is the harness: a coordinator warms its TCP connections, but here they end at the tap, whose own far connections start cold.

## A failure of the test

One run of `too-few` failed its first window with 97.2%, because the cut that was due at 10 s was made at 9.3 s, inside the window. Made no earlier than 10 s, with the workload unchanged, it passed, as it had before.
