# Only a few parties read an old signature

**Stands.** The code is in `internal/coordinator/call`.

## The problem

A repeat of an old ID cost twice what a new signature does. All seven parties read their disks for it, and each searched every file that has the stamp. A service that checks yesterday's payments would thus take more of the cluster than making them did.

## Who must answer

One holder's signature verifies itself, so we meant to ask one holder first. The rules need more than that.

| Rule | Needs |
|---|---|
| 16 | Four parties that let the client use the key. That takes no read. |
| 30 | Two that have synced the signature. A caller on a stream hands it over unless it hears that four have. |
| 14 | Four equal results, for a lookup by ID alone |

So two parties read, or four. Two ways to get there were argued.

| Option | Verdict |
|---|---|
| Guess that the ID is old, and ask only the readers | A wrong guess costs a round trip, and a coordinator cannot tell another's young stamp from an old one. |
| **Ask all, and let those that would have to read say so** | Kept. Whatever is in memory is answered as before. After 16 of a client's requests in a row were read from disk, only four parties are asked. |

If the readers fail, all are asked again, at once or 83 ms after the round trip. Those readers are then passed over for five seconds. A hung disk used to cost such a call nothing, and that wait is the price.

## Measurements

`BenchmarkOldIDs` in `test/e2e` ran once for each row, at 5,000 calls a second on 8 cores, with V at about 96 us. A new signature took 267 to 316 us. The CPU is that of all nodes, with the files in the kernel's memory. The reads are of all parties, with none there.

| After each change | Repeat in JSON | Repeat by the SDK | Lookup by ID |
|---|---|---|---|
| None | 524 us, 122 KB | 502 us, 122 KB | 632 us, 185 KB |
| Two or four readers | 338, 37 | 400, 73 | 481, 119 |
| Four are asked; a search stops at the newest file that has the name; vector verification | 229, 24 | 246, 49 | 339, 97 |
| Such questions keep the batches' beat | 140, 24 | 151, 48 | 244, 90 |

By itself, `curve.VarTimeVerify` takes 20 us a signature where the standard library took 96. It computes each R exactly. The usual batch check would be faster, but a stored R comes with no proof of its subgroup (rule 18).

We expected the reads to be most of the cost. After the first change they were a quarter, and packets and wakes were more: a coordinator with no batch to send had no beat, so it sent each question as it came.

## What is left

A reader takes 12 KB where 8 would do, since pages straddle the disk's blocks. A stamp that was used for minutes lies in many files, and costs a read of each one's index. Dropping the buckets that a search keeps made a burst of 4,000 take 90,000 reads, so they are kept when a burst is large.

## As built

A request's first question lets only two parties read their disks, or four for a lookup by ID or a caller on a stream. The others that would have to read say only that they let the client use the key. While a client asks for nothing but old IDs, only four parties are asked. If that question gives no signature, every party is asked again, and all read.

    When memory runs short, a party closes the stamps of the coordinator that uses the most. A coordinator that uses at most half of an equal share of that memory loses only stamps that are 30 s old and that heavier coordinators have filled. When the room for results runs short, it closes the oldest stamps, whichever coordinator opened them. It then spares stamps that are under 30 s old, and those that would free little.
