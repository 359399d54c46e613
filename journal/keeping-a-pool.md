# Keeping a pool across a restart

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
