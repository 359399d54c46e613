# A listing takes names from an index, and reads them as lookups do

**Stands.** The code is in `list.go` of `node/jobs` and of its `store`.

## The problem

"What did this customer sign?" took seven operators' exports, and matching of hashes. A list is also a claim that nothing else was signed, so a stale copy of the store must not give one (rule 40).

## The choices

| Question | Chosen | Rival, and why it lost |
|---|---|---|
| What "by key" means | One key, or one child. The index has the path. | The index that [the layout](job-store-layout.md) came with, by key and time. A customer is usually a child, so a page would have read all its siblings' jobs. Both indexes would cost every job another write. The price: no listing of a parent with all its children, but by time. |
| How rows are read | Through `Swap`, which checks their sums, waits for standbys and leaves a mark | In the index's query, which saves a transaction and would repeat all that. |
| A stale copy | A poll of the parties comes first, and the index's query looks for the marks itself | Checking only in the transactions around it. After a failover those may reach another server. |
| Open jobs | Not listed | Their times change, so a cursor could pass one or meet it twice. |
| A key that the client may not use | The job is listed as `denied`, with its name and time | Leaving it out would make a false list look whole. Refusing the page would let one disabled key end all listings by time. |
| A token that only reads | `read_only` on a gateway's table, with a list of the methods that it opens | A right in the parties' policies. It would hold against a stolen gateway too, but takes four operators for each auditor. |
| `audit find --job` and `--label` | Ask a gateway, and print its answer | A hash of the name in every request ID would show guessable names to all seven operators, and lengthen each record. Labels are in the exports only of the day that a key was made. |
| `--address` | Offline. A hashed address is compared with each row's key. | A flag for the chain. The spellings differ but for Aptos's, Sui's and NEAR's, and it tries all three. |

A job's time is its transaction's start, so a page at the live end can be followed by an earlier commit. The promise is therefore only for the jobs that had ended when the listing began. An index that has lost an entry would omit a job silently; the auditor's check against the parties finds that.

## A page's time

`go test ./test/interop -run '^$' -bench Listing -benchtime 200x`, once, on seven cores that other builds shared. It is the index's query for 100 jobs, in milliseconds. A file's is mostly the sync of its mark.

| Jobs in the store | 20,000 | 200,000 | 2,000,000 |
|---|---|---|---|
| PostgreSQL, by time | 1.6 | 1.8 | 3.8 |
| By child | 1.4 | 1.6 | 3.7 |
| By a parent that has only children's jobs | 1.2 | 1.4 | 1.5 |
| A file, by time | 12 | 16 | 17 |
| By child | 16 | 15 | 14 |
| By such a parent | 15 | 10 | 12 |

The rise at two million did not come again, in seven more timings of each at `26e121f4`, on two shared cores. The medians of the last three were 1.3, 1.4, 1.3 ms by time, and 1.2, 1.4, 1.2 by child. Those of the first three were 1.5, 1.6, 1.7 and 1.2, 1.7, 1.8. A file took 6 to 8 ms at every size, in one run.
The first of those three commands failed after its last timing, at a load average of 247, while it filled the file or cleaned up. Its message was not kept, so the cause is unknown.

`TestAPageReadsLittleMoreThanItsOwnJobs` holds PostgreSQL to the rows that it reads, with statistics and without.
