# Making the harness less kind, and smaller

**Stands.** The code is in `internal/testing/harness/load`.

## Sessions find out for themselves

The harness told its sessions which coordinator it had killed or paused, so they never left a sound one and never stayed with a dead one. Real callers have only silence to go by.

| Option | Verdict |
|---|---|
| Each session asks for heartbeats, as a real stream client would | Not built. With hundreds of streams waiting, a coordinator may delay its heartbeats by up to 750 ms, and 10,000 of them would change the cost that the same runs measure. |
| Leave after 100 ms without an answer | Not built. Sessions would leave a coordinator that is merely waiting for its parties. |
| One probe for each coordinator, shared by the process, once it has owed answers for 25 ms | Kept. It needs no heartbeat, and serves JSON and unary gRPC too, whose sessions used to wait 13 s. |

This is still kinder than 10,000 separate programs, which cannot share what they hear. It does err: with one machine sending 150 ms late, 54 JSON sessions left a live coordinator.

## What an SDK discards

`one_signature` must ignore the answer to an abandoned try, unless a party stores it. The harness sees only what the SDK returns. Reading each party's stored results would have tied it to their format, so it asks again instead: after the load it resends up to 50,000 IDs whose call took over 100 ms or had a failed try. That finds a wrong signature which the cluster would give out. It would miss one that a single party holds and never serves.

## The roofline

`oncesig-harness roofline` multiplies counted work by unit costs that it times beside `crypto/ed25519.Verify`. The batch size follows from the rate, with 15 ms to gather, which gives 64 at the peak. Its first figure for the peak was 0.48 V, on a busy machine. V itself slows when a core's other thread is busy, so compare figures from quiet machines only.

The caller runs in a process of its own, since the harness's own CPU is mostly the relaying of links.

## First runs on ten machines

Seven 4-core machines in three sites, 1,500-byte packets, 0.1% loss, 30,000 a second through 210 SDK clients and 300 by JSON. V was 70 us. Each row is one run, and gives the share in time in the worst sliding 10 s.

| Run | Build | First tries | Retries | JSON |
|---|---|---|---|---|
| `overtaking-retries`, 20 s, from the newer SDK | `f6f2fef` | 99.96% | 96.5% | 99.97% |
| `slow-machine` | `f6f2fef` | 83.4% | 85.4% | 96.6% |
| `udp-shut`, whose worst part is 30% loss of UDP | `564c56a` | 3.8% | 5.8% | 5.7% |
| `machines-lose-power`, BBR | `564c56a`, before any work on failover | 2.8% | 6.5% | 6.9% |

The median with no fault was 80 ms, where an earlier check on other machines had 47; we did not find out why. The load machines fell up to 0.6 s behind in `udp-shut`, as the SDKs retried. In the last run, the first failure cost under 2%. The second failure left four machines, three of which had restarted 20 s before and were still refilling their pools. They were 83 to 92% busy, and the cell did not recover before the load ended. We did not profile it.

## What was folded in

`bench/crowd` had its own cluster, callers and tally, and checked one signature in 64. Its misbehaving callers are now the `pester` fault, so a run with them meets every check. Three things went with it: callers that use a bearer token, and two rows that needed many load processes (10,000 SDK clients, and 50,000 connections). Several parts of `drive` can send the last two.

`bench/standby` timed the SDK against stand-in coordinators 70 ms away. `machines-freeze` on separate machines puts real ones there.

The end-to-end drills keep a small generator, `testcluster.Steady`, in place of two. They stop and start it around their own steps, and bound the calls under way so that two cores are enough. The harness's driver never waits for an answer, and we did not want to teach it to.
