# Labels were overwritten past 4 GiB of label text

**Found by** a model tester, who filled the table of keys by itself.

**How it showed.** At 33 million keys with labels of 128 bytes, the first key's label was unknown, and that key was shown with another's. A call to make a key for that label would have made a second.

**Cause.** All labels lay in one list of chunks, and each share had a 32-bit offset into it.

| Option | Verdict |
|---|---|
| A 64-bit offset | 8 more bytes a key, and the chunks stay |
| Refuse keys past 4 GiB | It would not cover keys that are copied or handed over |
| One text for each run, and an offset within that | Chosen. An offset stays under 128,000, and the code for chunks is gone. It costs 24 bytes a run. |

The tester's case then passed with 33.4 million keys, at 345 live bytes each. It takes 12 GB and two minutes, so the test that is kept checks that offsets do not grow with the table.

**The same kind elsewhere.** We read every 32-bit and 16-bit field and conversion in the product.

| Number | Why it cannot wrap |
|---|---|
| A share's position, its run, its group | [The keys' memory](../key-memory.md) is counted as at most 1 TiB, so fewer than 2^32 keys are made |
| Offsets in files of results | A file ends at 128 MiB, plus one backlog, which is capped at 544 MiB whatever `memory` is |
| A result's number in its stamp | A stamp lives two hours at most, which is 216 million at the peak |
| A block's index | Lanes and reserves are replaced halfway there, and the last index is refused |
| Lengths of frames, pages and records | Each has a far lower bound of its own |
| Positions in `audit verify` | 2^32 claims would not fit in memory first |

A backup's index does not wrap, but it holds only 8 million runs.

**Test.** `TestALabelsOffsetDoesNotGrowWithTheTable` in `internal/keys/store`.

State: fixed
