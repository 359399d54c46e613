# Keys on disk

**Stands.** The code is in `internal/keys/index` and `internal/keys/store`.

## The problem

A party held every key in RAM, and read its whole share log at each start. On default memory all seven collapsed together between 4.0 and 4.5 million keys, and a start with 4.8 million took 12.8 s. [Refusing further keys](key-memory.md) made that safe, and no larger. Each new link also read the peer's whole catalog, and a listing walked other clients' keys.

Figures are from one run each, on a shared Sapphire Rapids machine where V was up to 116 us, unless they say otherwise.

## The design

The logs stay the truth. A checkpoint copies recent runs into immutable, sorted, sealed segments, and one sealed root names the segments and the length of each log that they cover. So old data needs no migration, and a kill costs only time.

- **Absence must be proof.** A segment is named after a hash of what went into it, and each page is sealed to that name and its offset. An old root is an earlier checkpoint, from which a start reads more of the logs. Anything else fails to open, and the index is built again.
- **The rules for rivals did not change.** A run that shares a label or a key with another is read back into RAM whole, and stays there. An unconfirmed run keeps only its standing there.
- **A step names what it will ask,** a job reads that, and RAM drops nothing while an older search is under way. Asking for something that was not named panics, so it cannot pass for "no such key".
- **A catalog's start never changes,** and has a hash. A reader keeps that bookmark in its own root, and resumes there.

## Pebble or our own

Two million keys, the same rows, 170 MiB of cache, files in the kernel's cache. Pebble 2.1.7 got its best case: only values sealed, no log, no compression, Bloom filters. [The benchmark](keys-on-disk-pebble.patch) is a patch.

| | Segments | Pebble, blocks of 1 KiB | Of 4 KiB |
|---|---|---|---|
| Finding a key by ID | 6.4 us | 17.7 | 14.2 |
| By label | 6.1 | 11.3 | 9.7 |
| One that is absent | 0.5 | 10.4 | 13.4 |
| CPU to write a key, with merges | 10.3 | 33.8 | 23.9 |
| Bytes for a key | 298 | 322 | 291 |

Seven parties look up each signature's key, so the first row is 45 us against 100. As timed, Pebble also breaks rule 4: a host could edit its indexes and make any label free. It would need a sealed file system under it, and its goroutines cannot run in the simulator. bbolt has the same flaw, and was not timed.

## Turned down by argument

| Rival | Why not |
|---|---|
| Small rows that point into the share log | Two reads for a key, and the log seals a thousand keys as one record |
| Deleting the share log once it is indexed | It saves a fifth of the disk. But a damaged index would then cost a millisecond of arithmetic for each run, and would lose any share whose transcript was lost too. |
| Comparing catalogs by sums over ranges of IDs | It needs a tree of sums on disk, and gains only after a peer has got a new disk |
| Copying segments between parties | Each party's shares differ, and rule 20 has it check them itself |
| Leaving a slow key out of its batch | The claim covers every key, so four members would have to agree on that. The batch waits, for 200 ms at most, and other batches do not. |

## Results

Two million keys with labels of 36 bytes, made 1,000 to a call. The two commits took turns on a quiet 32-core EPYC, three times each.

| | `8f763da9` | `cb70df1b` |
|---|---|---|
| A party's memory after a start | 702 to 724 MiB | 62 to 63 |
| From a kill to ready | 3.9 to 4.2 s | 0.17 to 0.23 |
| Its disk, for each key | 715 bytes | 1,132 |
| Time to make them | 136 to 153 s | 147 to 148 |
| CPU for the whole test | 1,931 to 2,094 s | 2,329 to 2,334 |

Making ten million keys by the protocol would have taken four hours of CPU. So a throwaway program that held all seven secrets wrote valid, certified transcripts into the logs, and each party's store then indexed them, in 173 to 236 s. Six parties' directories were in RAM, without their older share logs, and one was on a disk.

**The aim of 1.25 times the cost with 60,000 keys was not met, and the peak's times were not shown.** Each pair of clusters ran side by side for 20 s, from a fresh start. Other work filled the machine, so that even the small cluster had only 57 to 87% in time.

| Offered | CPU for a signature, 60,000 keys | Ten million | Ratio | A party's peak, ten million |
|---|---|---|---|---|
| 9,000 a second, uniform, by ID, from a cold cache | 423 us | 613 | 1.45 | 391 MiB |
| The same, warm | 526 | 714 | 1.36 | 353 |
| The same, skewed | 469 | 656 | 1.40 | 288 |
| 6,000 a second, uniform, by label, cold | 677 | 1,063 | 1.57 | 415 |

Coordinators stayed under 170 MiB. Skewed keys cost as much more as uniform ones, so the reads are probably not the larger part. We suspect what each batch with any miss pays: a worker's wake-up, a further step and a timer. A [later profile](#cheaper-lookups-and-copies) showed that guess to be mostly wrong.

| Ten million keys, on that same full machine | |
|---|---|
| From a kill to ready | 0.2 s, at 49 MiB; 0.3 s from a cold disk |
| From a wipe to ready, checking every share | 82 s, where the aim was 60. It got 4.4 cores, and peaked at 679 MiB. |

| 200,000 runs of one key, on 16 cores | |
|---|---|
| The first start, on an earlier release's logs, all seven at once | 10.7 s |
| From a kill to ready | 0.1 to 0.2 s, at 41 to 47 MiB |
| From a wipe to ready | 20 to 21 s, where the aim was 10 |

Listing one client's single key, beside 60,000 of another's, cost the parties 14 ms without `--group` and 22 ms with it. A listing now seeks to the groups in the client's policy.

## Cheaper lookups and copies

With two million keys at 15,000 signatures a second, a third of a party's CPU was in the search itself. A lookup took 18 us there, where the benchmark above had said 6: 5 to open the leaf, 4 to search the branches, 3.5 to read, and 3.5 more around the read, as in cleaning the file's path. All seven parties made one for each signature.

| Change, each on top of the last | A lookup by ID, alone | By label | A signature, at 9,000 a second |
|---|---|---|---|
| None (`42124be8`) | | | 4.50, 4.64 and 4.84 V |
| A party that only stores a result reads no key, if the client may use every group | 8.5 to 8.8 us | 7.8 to 8.3 | 4.29, 4.40 and 4.57 |
| An open file is read with no look at its path or volume | 7.9 to 8.1 | 7.4 to 7.6 | not run |
| A branch is searched by five bytes of each key | 7.1 | 6.5 | 4.32, 4.37 and 4.82 |
| The same, with 60,000 keys | | | 3.72, 3.72 and 4.05 |

These are three runs each on eight cores, with the index in RAM. The last two changes are lost in a whole run's noise.

The first does nothing for a client of named groups, since only the key can say which group it is in. It would also leave a party that does not sign with an empty cache at a failover, so one publication in 16 still reads its keys.

**Seven agreements on one ladder.** All of a transcript's X25519 agreements use the party's one private key, so they fit the vector lanes. They take 160 us with AVX-512 and 260 with AVX2, against 580 in `crypto/ecdh`. Our portable field takes 690, so that build keeps the library. Copying 200,000 single keys on eight cores, in RAM, fell from 40 s to 19, and from 216 s of CPU to 111, in one run each. Tests compare the ladder with the library, and each share is still checked against its commitments.

## Ten million keys at the peak

`42124be8` and `cf1e853e` took three turns on a quiet 32-core EPYC with AVX2, where V was 73 to 87 us. Other changes lie between them too. The keys were written offline as before, with labels of 13 bytes, and the clients may use every group. All seven parties' indexes, journals and results shared one virtual disk. Five parties' logs of keys were in RAM.

Each load was 30,000 a second for 20 s, from a fresh start. "Cold" empties the kernel's cache first. "Again" is the next run, with what the cold one left there, which we did not measure. With 60,000 keys every run had 100% in 250 ms.

| Load | Commit | In 250 ms | CPU for a signature | With 60,000 keys |
|---|---|---|---|---|
| Uniform, by ID, cold | `42124be8` | 27 to 29% | 1,200 to 1,265 us | 332 to 366 |
| | `cf1e853e` | 43 to 49% | 782 to 867 | 320 to 334 |
| The same, again | `42124be8` | 54 to 65% | 598 to 734 | |
| | `cf1e853e` | 82 to 84% | 496 to 519 | |
| Uniform, by label, cold | `cf1e853e` | 11 to 25% | 1,304 to 1,644 | 338 to 359 |
| The same, again; one run | | 76% | 655 | |
| Skewed, by ID, cold; one run | | 80% | 532 | 339 |
| Skewed, by label, cold; one run | | 50% | 765 | 339 |
| Uniform, by ID, cold, for 120 s; one run | | 54% in the first 30 s, then 100% | 421 | 321 |

**Both aims are missed.** From a cold cache, many requests of the first half minute are late or go unsigned. By label some also had no answer within a second. No signature was wrong. After that the peak held, and the whole two minutes cost 1.31 times as much as with 60,000 keys, or 1.22 in V. The short runs' costs include the work on requests that were never signed.

We suspect the disk, which had to make over 120,000 random reads a second beside seven journals' syncs. That was not profiled, nor tried with a disk for each party. Reading the 3 GB index straight through at a start might shorten the spell.

| | `cf1e853e` | Aim |
|---|---|---|
| Ten million keys, from a kill to ready, also from a cold disk | 1.0 s | 3 |
| From a wipe to whole | 45, 45 and 56 s, at a peak of 976 to 1,157 MiB | 60 |
| Their backup; one run | 11 s, 191 MiB, 4,002 files | 512 MiB |
| Its check; one run | 20 s, 223 MiB | 512 MiB |
| A party's peak in the 120 s run, in which about three million keys signed | 956 MiB | 1,536 |
| 200,000 single keys, from a wipe to whole | **15.4 to 16.0 s** | 10 |
| Their backup; one run | 276 files | 1,000 |

**The ladder saved no time here.** `42124be8` copied the single keys in 14.9 to 15.7 s. CPU fell from 175 to 192 s to 134 to 136, but only nine cores were busy, so something serial sets the pace on this machine. We have not found what.

**Making two million keys stalled once.** In its only run at `cf1e853e`, a new cluster made 373,000 keys, 1,000 to a call, and then none for two minutes. Its logs were not kept. The runs above had left their data on the same disk, which may have been nearly full. We do not know the cause. At `cb70df1b` it passed three times of three. At `487a6ba0`, with the data in RAM, it passed its one run, with 12 resident bytes a key. A full disk [did stop keys and signing alike](bugs/making-keys-stops-all-signing.md), and is now refused by name. With room to spare, a later run made 600,000 keys on three busy cores, with no refusal and no pause over 3.2 s.

`TestKeysMigrateWholeThoughKilledAtAnyWrite` cuts the power before each write of a party's first start, on the recorded keys of every release. `TestABackupGainsPacksAndRestoresThoughBothStopHalfway` covers their backups.

## Reading the index before saying ready

A party that starts now reads its segments straight through, 4 MiB to a job, for a minute at most. Until then `/readyz` fails, and its heartbeats ask that it be used only as a last resort, as a draining party's do. To read within the start would have been simpler, but after a power cut it would keep a lightly loaded cluster down for that long.

The harness's `--cold-start` kills the parties, drops the cache, and begins the load once they are ready, with empty pools. `--cold` drops it under running parties, which this does not mend: a cache that is lost later is still refilled by random reads. We first replaced the one flag's meaning, and a second reader found that less strict. **The gain has not been measured with ten million keys,** which take over twelve minutes to make.

With two million, `uniform-keys.json --cold-start --connections 1 --seconds 10` had no late call, in one run each on a 32-core EPYC. The p99 was 100 ms by ID and 135 by label. No run without the reading was made beside them, and the guest's host may have cached the disk.

## What we got wrong

- **A reload was not a restart.** A party that finds its index damaged loads its keys again. We argued that this was safe because a restart is. But coordinators notice lost keys only across a restart. A model tester put old copies of `keys/` under four running parties, and got `unknown_key` for 30 of 30 confirmed keys. A reload now keeps the number of runs, the locks, the ballots and the marks, and the party is not whole until it has as many runs again.
- **Bookmarks were saved only with new keys.** After an upgrade, each start read six catalogs of 200,000 runs, for 14 s of CPU. Reading a stretch of one's own catalog after each search made that 2 s. A checkpoint for the bookmarks alone made it 0.2 s.
- **Damage was found only when a search met it.** A seeded test showed that, and the scrub now reads the index too.
- **Sharing key agreements between runs cut from one set of spares** gained nothing on our 200,000 single keys, whose runs evidently shared none. It may help where small calls crowd one group. It is kept as [a patch](keys-on-disk-spares.patch).
- Leaves of 512 bytes in place of 768, with the branch prefetched, gained nothing that showed: 6.4 us against 6.6.

## What still grows

- A wiped party spends 0.55 to 0.7 ms on each run: 30% on key agreements, 28% on the seven signatures, and 14% on checking its share.
- Building the index from the logs keeps every run in RAM until the first checkpoint: 200,000 runs peaked at 450 MiB. Runs also wait there while fewer than four peers can confirm them, as when one restored party refills the rest. Neither matters for keys made in bulk.
- A segment's top page and its slots in the cache stay in RAM, which is about 0.1 byte for each key.
- After its first pass, the scrub needs a week for ten million keys.
