# A seat keeps its names by batch

**Stands.** The code is in `internal/party/names`.

## The problem

A signer on eight cores made 29% of what its cryptography alone can. Its one step was 96% busy. For every request it made an entry, found that again at release, copied the message, and then removed the entry and built a record when the result came. Tries, the referee and held questions would each have added to that.

## The choice

A name that a seat has never seen needs no rule. It has no holder, no rival and no result, and that stays so until something else touches it. So a batch stands for its new names, as one run for each stamp in it. The one function that looks a name up turns it into an entry, and all the rules are written once, for entries. `TestRunsAnswerAsEntriesDo` plays random histories against a seat that is made to keep every name as an entry.

A name goes into its stamp's table at admission, under a number. When its batch's sums come, the numbers are tied to places on the disk with one write to memory. The writer then reads the records straight from the batch. Sums that come in a second part cost a second visit to the table, and their names stay in the run.

| Option | Outcome |
|---|---|
| A lock for each stamp, and all table work in jobs | An earlier probe gained 57% on eight cores and saved no CPU. It was not built again. |
| A small table of names in flight, beside the large one of results | Not built. It visits the large table twice, and keeps a hash table of our own. |
| One table, with reservations | Chosen. Entries became so rare that a Go map holds them, and `requests/pending.go` was deleted. |

## Figures

`bench/signer` saturates one real party, with 60,000 keys, 2% repeats and the results that others signed. It runs on loopback with large packets. Each figure is the median of three windows in one run, and runs differ by up to 15%.

| Share of what the cryptography alone makes | Before runs | With runs | Later builds |
|---|---|---|---|
| A shared machine with AVX-512, four cores, both builds at once | 39% (170,000/s) | 55% (250,000/s) | |
| The same machine, eight cores | | | 54% and 56% (390,000/s and 345,000/s) |
| A quiet machine with slower arithmetic, eight cores | 57% (195,000/s) | 70% (262,000/s) | 61%, 69% and 76% (226,000 to 261,000/s) |
| The same, with seven stamps in every batch | | | 67% (247,000/s) |

The aim was 65%. It is missed with AVX-512. On the quiet machine a share's cryptography took 21 to 23 µs, against 8 to 12 on the other, and that flatters the rest of the work. Its back end was not recorded. "With runs" also has the results that are checked in a job and stored as they came, and the batch that is copied in a job. Those three were not timed apart.

With AVX-512, the rest is spread thin. In one profile at saturation:

| Work | Share of the CPU |
|---|---|
| Cryptography | 57% |
| Writing results, over half of it sealing | 9% |
| Copying, hashing and checking a batch | 8% |
| Links | 8% |
| All steps, nearly half of it the table of names | 6% |
| Decoding | 4% |
| Checking others' results | 4% |
| The journal | 2% |

At the peak's 28,000 shares a second in batches of 64, runs save nothing: 42.6 µs a share, against 42.7. On the quiet machine a whole cluster then cost 3.2 V a signature at 30,000/s, and 2.3 V at 100,000/s, with V at 72 and 87 µs. The aims for the cluster, 1.7 and 1.35 V, are for AVX-512, and no quiet machine with it was to be had.

With `host/prefetch` made to do nothing, a party at the peak's rate took between 2% less and 11% more CPU in five pairs of runs, with a median of 4% more. At saturation it made no difference that could be seen. It stays.

The writer of results now waits for the next beat, and not for 10 ms, so that a stamp's records share pages and write calls. Writing had been 11% of a party's CPU at the peak, and was 7% in a later profile of a whole cluster. The two loads differ, so that is only a hint.

## What was not done

- **Using a batch's memory again.** A share allocates about 2 KB, and most of that is in decoding, in the curve work and in the copies that `internal/safety` makes. Pooling those copies would let a copied `Spend` sign another batch's message, which is one of the bugs that the core is tested against. The rest is under a fifth of the bytes.
- **Smaller names.** A name takes about 15 bytes. Its 64-bit key cannot be shortened much, since a collision refuses an honest request.
- **A timer fewer for each batch.** The timer that sends unsynced receipts wakes the party once for each gathering. Without it, a late disk would hold a lane up for 16 ms and not 10.

## A wrong guess

I meant to let the names of a second part of sums leave their run. But calls with and without call IDs are published at different times, so most batches come in two parts, and half of all names would have taken the slow path.

## As built

A name is put in its stamp's table once, when it is admitted, and takes about 15 bytes there. The last 262,144 signatures also stay in memory, so that a repeat needs no read.
