# A seat keeps its names by batch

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

## What was not done

- **Using a batch's memory again.** A share allocates about 2 KB, and most of that is in decoding, in the curve work and in the copies that `internal/safety` makes. Pooling those copies would let a copied `Spend` sign another batch's message, which is one of the bugs that the core is tested against. The rest is under a fifth of the bytes.
- **Smaller names.** A name takes about 15 bytes. Its 64-bit key cannot be shortened much, since a collision refuses an honest request.
- **A timer fewer for each batch.** The timer that sends unsynced receipts wakes the party once for each gathering. Without it, a late disk would hold a lane up for 16 ms and not 10.

## A wrong guess

I meant to let the names of a second part of sums leave their run. But calls with and without call IDs are published at different times, so most batches come in two parts, and half of all names would have taken the slow path.
