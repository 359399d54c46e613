# Sending less

**Stands.** The code is in `internal/protocol/wire`.

At `1aa62fc` a signature cost about 4,270 bytes between nodes, of which 1,010 were four copies of its message. At the peak that is 6.6 TB a day between sites, which costs an operator more than the CPU does. The bar was 2,800, and the CPU had to fall too.

| Bytes for each signature | `1aa62fc`, by count | `dfb7f38`, measured |
|---|---|---|
| Spends | 2,030 | 1,550 |
| Results published | 1,380 | 547 |
| Commitments leased | 525 | 389 |
| Shares | 265 | 214 |
| Receipts, beats, questions | 70 | 24 |
| All | 4,270 | 2,724 |

The second column is 15 s at 85,000 a second, where batches are large and the leases were still growing. At the peak, later commits took 2,692 to 2,693 in three runs, and 2,818 in one whose machine stalled, so that more lanes were leased.

The CPU did not fall. On a slow machine, three runs each in turn cost 2.94 to 3.44 V at `1aa62fc` and 3.17 to 3.58 V at `e22e368`, which also has datagram links and batches 16 ms apart. The p99 was 33 ms and 37 ms.

## Results by reference

A member already has the name, the key, the message and R. It now keeps those for two seconds after it releases a share, and is sent the batch's ticket and 32 bytes for each signature. It hashes nothing again, so this saved CPU too.

The other three parties still get about 140 bytes. A lookup needs four parties to agree, even with three down, and a party must check the client's tag before it lets a name be settled. Sending them nothing would save 420 bytes and nearly reach the goal of 2,200. We kept the lookup.

We first planned that members would verify each batch of sums. That would have cost 0.35 to 0.7 V. They check a result only when it is disputed instead.

## Points

A signature moves 18 points between processes: eight leased, eight in spends, and R and the key coming back. Each was two coordinates, since the receiver must not pay for a square root.

| Form | Bytes a point | To unpack, AVX-512 | AVX2 | Portable |
|---|---|---|---|---|
| Both coordinates | 64 | 0 | 0 | 0 |
| y and a sign | 32 | 530 to 650 ns | 1,340 ns | 3,700 ns |
| Two points in three coordinates | 48 | not built | | |
| Four points in five (`2eac39e`) | 40 | 130 to 170 ns | 300 ns | 700 ns |

One run each on a busy machine, 128 points at a time. The second row times only a root's 280 multiplications, so it is a lower bound.

We had estimated 300 ns for a root. At the measured cost, the usual compression would add about 10 us to a signature of 90, and 67 us without vectors. Four in five adds 2.3 us, and gives up 144 bytes. Pairs would have left the total at about 2,850 by count.

It works because y gives x² without a root, and the sum of several numbers with known squares determines each by divisions alone. The formulas are homogeneous, so a whole message shares one inversion. Nothing but liveness rests on them: what comes out is checked like any point, and the claim covers the unpacked points. Packing lives in the codec, so no other code changed. Groups of eight would save 72 more bytes, but the elimination grows about fourfold.

## Repeats within a message

A message names each client, stamp and key once, and each name by what follows the start that it shares with the one before. Only one client's own requests are compared, or a message's length would let one client test guesses at another's names. The harness's names share all but a few characters. Random 36-character names would cost about 230 bytes more, and miss the bar.

A member is now sent only its own four lease tags, not all sixteen.

## Not built

- **Keys by a six-byte prefix**, about 140 bytes. A mistyped key would match a real one and be refused as denied, so it needs a second round or a cache of good keys.
- **The key's point from a cache** in the coordinator, 40 bytes.
- **One copy of a message for each site.** It moves bytes off the long links without saving any, adds a hop, and lets one party withhold another's batch.
