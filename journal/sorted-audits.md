# An audit sorts on disk

**Stands.** The code is in `internal/ops/audit`.

## The problem

`audit verify` held 190 bytes for each signature, which is 500 GB for a day at the peak. The manual's advice was to check windows. But a nonce that is used again after a rollback may lie in any two of them.

| Option | Verdict |
|---|---|
| A sliding window | It misses the same. |
| Several passes over the exports, each for a slice of the hashes | No disk is needed, but a day would take thousands of passes. |
| An embedded database | Every check is a join on one key, which a sort does with less code and no random writes. |
| **Five sorts on disk: by chain, claim, nonce, place and request ID** | Kept. |

Only the gaps in a journal, and the list of files, still take memory. The reader of a compressed export also keeps up to a million keys, for each core.

## Measurements

Four parties signed in claims of 200, with one key. Each figure is from one run on 8 cores that other work was using, so only the memory and the CPU mean much.

| Signatures | Before | After | Written to disk |
|---|---|---|---|
| 1 million | 185 MiB, 6.0 s of CPU | 82 MiB, 7.6 s | 190 MB |
| 4 million | 717 MiB, 22 s | 95 MiB, 23 s | 826 MB |
| 8 million | 1,452 MiB, 39 s | 97 MiB, 45 s | 1,675 MB |

We ran the old code beside the new on 300 random histories with rollbacks, lost exports, liars and repeated nonces. They gave thirteen kinds of note, and the two agreed on every count for every party. Notes of one kind now come in the order of their digests, so the ten that are spelled out may be others.

## Resuming

Most of the CPU goes to parsing and hashing the exports, so that is what `--resume` keeps. A summary is named by the hash of its export and cluster, and has checksums. The sorts are done again. Keeping summaries is not the default, since they are as large as the exports, and must be where no audited party can write.

An export was already bounded, and only gained its progress. We did not let it stop partway and sign what it has: beside an earlier, whole export, that would be signed evidence of a rollback. A series resumes from its last whole file.
