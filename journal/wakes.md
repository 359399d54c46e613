# Fewer wakes

**Stands.** The code is in `internal/host/loop`.

## The problem

At 1,000 signatures a second, `perf` counted 42 context switches for each signature in the parties: 16 for the network, 11 inside `fdatasync`, 10 for threads that Go woke and put back to sleep, and 5 for the runtime's monitor. Those other than the disk's were 27% of a party's CPU, and 10% at the peak.

The runtime's scheduler explains the last two groups. Each socket had a goroutine, so packets that came together woke several threads. A timer of the runtime's wakes one thread, which wakes another to look for work. Acknowledgements, keep-alives and heartbeats each fell due at a time of their own.

## How it was measured

All figures are from quiet 32-core AMD machines, where V was 69 to 87 µs, on loopback with large packets. The load was `example-peak.json` with 2,000 keys on shared streams, for 12 to 16 s. Arithmetic took about twice the share there that it takes with AVX-512, so the peak's figures are not comparable with those of [cpu.md](cpu.md). A switch was settled by odd nodes against even ones in one run, where equal halves agreed to 1%. The switches are in the commit "Try lazy sockets, brief jobs on the loop and other settings, by switches", which was never merged.

## Each change by itself

Figures are the change in CPU of a signer, and in brackets that of a party that only stores results.

| Change | 1,000/s | 30,000/s | Kept |
|---|---|---|---|
| One loop for all datagrams and timers, with acknowledgements and keep-alives on the heartbeat's grid. This is the whole, less the three rows below. | about -19% (-21%) | about -4% (-15%) | yes |
| The loop runs a brief job itself | -3% | 0, with a limit of 5 ms | yes, up to 1 ms |
| A busy connection of results wakes nobody, and is read at least every 8 ms | -1.5% (-28%) | 0 (-3%) | yes |
| 4 ms of timer slack for parties, in place of 1 | -6% | -1% | yes |
| A party on one thread while it is quiet | -17% (-7%) | | no: p99 13.3 ms against 9.0, with only half the signers changed |
| Fewer threads at the peak | | -3% | no: [cpu.md](cpu.md) found that it costs 5 ms of p99 |
| A party collects at four times its live heap, not two | | +1% | no |
| A coordinator allows 96 MB of garbage, not 512 (on an overloaded machine) | | -1% of the coordinator | no: its cost under the JSON API was not measured |
| Exact slack for workers, with 4 ms for the monitor alone (whole runs) | +9%, and the same latency | | no |

Together, three runs each in turns. The new build also marks each message and has a third connection on a coordinator's links.

| | Before | After |
|---|---|---|
| 1,000/s, µs a signature | 4,464, 4,382, 4,373 | 3,501, 3,449, 3,390 |
| Context switches a second at a signer; at another party | 8,350; 2,240 | 4,450; 900 |
| p50, ms | 4.7, 4.9, 4.7 | 5.9, 5.4, 5.1 |
| 30,000/s, µs a signature | 297, 247, 250 | 251, 235, 219 |
| Context switches a second at a signer | 3,650 | 1,950 |
| Samples of a party's wakes, scheduler and monitor, in the middle pair | 3,087 | 1,526 |

The median at 1,000/s got half a millisecond worse. We guessed that a job on the loop kept the journal's worker waiting for a nap that slack had stretched. That was wrong: at 60 signatures a second the median was 3.5 to 3.7 ms with or without either switch. The cause was not found. With the coordinator's later spacing of batches, 1,000/s cost 1,741 µs, or 23.3 V, in one run.

Coordinators gained nothing that could be measured. A lightly loaded one already ran on one thread, and each of its wakes is for a packet or a caller.

## The design

The loop has an epoll set of its own, with a timerfd in it, and the runtime's poller watches that set as one file. So one goroutine becomes ready however many sockets are, and no thread is woken to help it. It reads every ready socket, runs all their steps in one turn, and writes once to each peer. Its timer is exact whatever the slack, which is what lets the monitor sleep longer.

Nothing on the loop waits. A connection with 64 KB ready is decoded by a goroutine, so that the loop keeps reading. When the machine is 16 MB behind, further shards are dropped and resent.

## Not built

- **Receive buffers used again.** A machine may keep a message, so this needs a contract for giving one back. Copying messages out was 0.5% of a party's CPU at the peak.
- **Blocking in our own `epoll_wait`.** A raw call holds its processor, so the monitor never sleeps; an announced one wakes the monitor each time.

## What is left

In a quiet party, the links' own code is 12% of the CPU, nearly all of it first touches of cold memory: each direction has five cipher objects. The disk is 19%.

## As built

A state machine takes one step at a time, on whichever goroutine has the event. Mostly that is the loop (`host/loop`), which wakes once for all the datagrams and timers that are due, runs their steps together, and writes once to each peer.

Group commitments, verification, making nonces and disk work run as jobs outside the steps. While signing jobs take under a millisecond, the loop runs them itself, which saves waking a thread. Two cheap pieces of arithmetic are done inside the steps: a coordinator adds up commitments, and a party computes its shares. A party that makes over 40,000 shares a second moves that work to jobs too.

Signing may use every core. Making nonces has a lower priority than signing. While clients are being served, a party also slows the making of nonces that no lane needs soon, and more so while batches are delayed. A process runs on only the threads that its load needs.
