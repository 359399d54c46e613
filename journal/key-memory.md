# Keys have a share of a party's memory

**Stands in part.** Keys are now [on disk](keys-on-disk.md), so the budget and its alarm apply only to those that cannot leave RAM.

**The problem.** A party holds every key in RAM, and keys were in no budget. With the default memory a model tester saw all seven parties collapse between 4.0 and 4.5 million keys, with no warning: the collector never rested. With `memory = "64MiB"` a party took 400,000 keys and far outgrew that.

Moving keys to disk is the real answer, and is not built. Until then a party warns, and then stops the making of more.

## What a key costs

| Live heap after a start, with labels of 20 bytes | Bytes a key | Counted |
|---|---|---|
| 1,000 keys to a run | 237 to 254, by how full the indexes are | 253 |
| One key to a run | 806 | 1,052 |

A limit on the number of keys would thus be wrong by a factor of three for one kind of client. So the store counts 232 bytes a share, 800 a run, and the labels. Our first count, 224, was too low: it took a share for 176 bytes, as a stale comment implied, and a share has 192. A test now compares the count with the heap.

## Where the room comes from

| Option | Verdict |
|---|---|
| Watch the heap, and refuse when it is nearly full | Argued: load, not keys, would decide, so a create would fail at the peak and pass at night |
| A fixed part of `memory` for keys | Argued: the backlog for a slow disk would fall from 635 to 159 MiB, even in a party with few keys |
| Keys take up to three quarters of the backlog's room, as they come | Chosen. A party with 60,000 keys gives up 15 MiB of it. |
| Raise the least memory, to make room for some keys | Argued: parties that start today would not. The keys get at least a sixteenth, which is 115,000 at the least memory for the default pool. |

## What is refused

Only the dealing of a new key. One full party is enough, since a run needs all seven. A run that some party has stored is finished, or its labels would stay locked. Copying, restores and handovers go on whatever they cost, and a party with too many keys starts: a key that exists must sign. Runs that are under way when the limit is reached end too, so it can be passed by a few thousand keys.

At first only the parties of the cell that makes keys could refuse. A tester gave a party of the second cell 3.5 MiB for keys, and made 10 MiB of them, while its alarm said that it made no more. A party now tells its twins that it is full, and the one that deals refuses for it.

## On real processes

| `memory` | Keys made until the refusal | Most resident memory at any party |
|---|---|---|
| 64 MiB, labels of 36 bytes | 16,000 | 50 MiB, idle after a restart |
| 256 MiB, a pool of 400,000 | 311,000 | 234 MiB, through a listing, 11,226 signatures that were all in time, and one party's copying of every key to a new disk |

Each is one run, on four cores. The default memory was not filled, and neither was any with keys made singly.

**Tests.** `TestTheStoreKnowsHowMuchMemoryItsKeysTake`, `TestAPartyWarnsAndThenMakesNoMoreKeysThanItsMemoryHolds`, `TestAFullPartyInAnyCellStopsNewKeys`, `TestAFullPartyTakesEveryKeyThatExists`, and `TestAPartyWhoseKeysFillItsMemoryMakesNoMoreAndSigns` in `test/e2e`.
