# Keeping a pool across a restart

**Stands.** The code is in `internal/party/reserve`.

## The problem

A party holds about five million nonce pairs. Making them takes tens of CPU-seconds, so we wanted them to outlive a restart. But a stored nonce is exactly what a hostile host replays, and with three parties down a signer has only three witnesses left to ask.

## Drafts that failed before any code

[M] marks a failure found by exhaustive search of a small model, and [R] one found by reasoning.

| Option | Why not |
|---|---|
| Any three witnesses of six | Two clones pick disjoint witnesses. |
| Four of six for every spend | It needs five parties up. As a draw quorum it also fails with two liars [M]. |
| Three to spend, four to inherit | One lying witness hides a spend from the heir [R]. |
| Seal lane stock, and let three of a lane's four admit a restarted member | With c and d broken, hosts fork a and b. Then b admits a', a admits b', and both lineages spend [R]. |
| Re-randomise the old pool with a fresh offset at each start | Three starts give three equations in each pair's two unknowns [R]. |

These reuses obeyed the rules of an earlier draft. Each is now a scenario in the simulator.

| Attack | What closed it |
|---|---|
| Two memory clones put one block at different slots of a lane [M] | Claims are on serials, not slots. |
| Replayed draw receipts load one block twice [M] | A draw is decided once, and names its incarnation and lane. |
| Clones seal one seed at two indexes [M] | The seed is derived from the whole serial. |
| A move renumbers blocks, and its receipts are used twice [M] | Nothing renumbers. |
| The host copies a sealed block to another index [M] | Seals cover a record's identity. |
| One clone recovers a known share from a forged transcript, and the difference of the clones' shares gives the real one [M] | The claim's digest covers the verification shares. |
| A party's own receipt is handed back as its peer's [R] | A receipt key for each direction. |
| With four present at key generation, a dealer sends garbage to the absent three [R] | All seven check and sign. |

## Choices made while building

**A seat never grants twice, even the same claim.** The design allows a repeated claim to be granted again. Refusing it means that a seat needs only a set of intervals, with no digests, and a lost receipt just burns a batch or a chunk.

**The deed is apart from the commitments.** A move "seals the granted blocks under the new panel". Done literally, that rewrites 480 MB at each of six parties whenever the seventh restarts. The commitments are public and tied to serials that never change, so they stay where they are. Only the deed, about 15 KB with each chunk's secret, is sealed again.

**No mark.** The design has a restored party learn "the true mark" and carry on above it. That assumes draws in order, which clones break, and one lying witness could name a mark past the end. The owner instead asks each seat for a bitmap over its chunks, and drops a chunk on the word of two.

**Nobody opens lanes.** If the lowest-numbered member opened them, a fork of any other member would need it to open both. If coordinators did, each would need its own stock. Here every member offers a seat for every set of incarnations it can hear, and equal generation numbers make a panel. The offers are state, not events, so losing one costs half a second.

**Steady load bypasses the reserve.** Drawing a chunk and making its replacement costs a seal, a write, a read and an unseal on top of the generation that is needed anyway. A busy lane therefore gets fresh blocks directly.

## The reserve against memory-only stock

The simple rival keeps all five million pairs in its lanes and stores none. It is commit `36d3282`, reverted in `c883410`. We applied its change of plan to `6dac768` and ran the two in turn, three times each, on a quiet 32-core AMD EPYC with AVX2. The load was `workloads/peak.json`'s 30,000 requests a second for 36 s, with one party killed and started again at 8 s. All six runs passed.

| | Sealed reserve | Memory only |
|---|---|---|
| Largest party's memory before the restart | 1,025-1,045 MiB | 1,220-1,246 MiB |
| Its disk then | 553 MiB | 129 MiB |
| Cluster's CPU before the restart | 7.7-8.1 cores | 8.2-9.3 cores |
| Restarted party's pool, first reading | 3.6 million | 70,000 |
| A peer's pool, at its lowest | 4.3 million | 2.6 million |
| That peer is full again after | 8-9 s | 21-25 s |
| The restarted party is full after | 13-15 s | not in the 28 s left: 2.6-3.0 million |
| CPU above the steady rate, in those 28 s | 62-83 s | 143-162 s, and unfinished |
| CPU a signature, whole run | 315-348 us | 424-443 us |
| p99, whole run | 30-33 ms | 32-33 ms |
| p99, worst second | 137-199 ms | 168-190 ms |
| Longest gap | 71-97 ms | 60-79 ms |
| Refusals | 0 | 0 |

The reserve buys no latency here. With six other parties up and cores to spare, clients cannot tell the two apart. The difference in steady CPU is within the machine's drift: V ranged from 69 to 85 us over these runs.

It stays because a restart ends 10 of each peer's 20 lanes, and their nonces with them. Without a reserve, one restart costs every peer half its pool and the party itself all of it. With one, the restart's CPU is about half or less, and a party needs 200 MiB less memory. The price is 425 MiB of disk, and the code for draws and moves.

Not measured: signers with few cores, and several restarts close together. With three parties down the reserve cannot be drawn, so there it helps nothing.

## Why a quorum of any peers is not enough

The obvious design has a signer ask some of its peers to record each nonce before it uses it. With only four parties up it can ask three, and two clones of it could each find a different three. Asking four would stop that, but then signing would need five parties up. And a witness that answers from its disk can be rolled back together with the signer.
