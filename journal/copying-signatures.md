# A party pulls the signatures that it lacks

**Stands.** The code is in `internal/party/copying`.

## The problem

Each operator in turn passed `status --safe-to-restart`, drained, and started on an empty disk. Six sound parties were up throughout. Of 50 returned signatures, 50 then got `outcome_unknown`. Nothing ever refilled a disk.

The copying must handle 2.6 billion rows in bounded memory, and any three peers may lie. A row has no message, so nobody can verify it when it is copied.

## What a row is called

Our first guess was that stored rows could simply be sent. They cannot: each party files a signature under hashes that are keyed with its own secret, and keeps no name. All rivals here were argued, not built.

| Option | Verdict |
|---|---|
| Parties share those keys, and keep each other's rows as they are | It would copy old files too. But two parties' rows for one request share only the signature, which a liar can send under a wrong name. To hide nobody's, a new disk would keep up to six of each. |
| Unkeyed hashes in place of the keyed ones | A client could make two messages share a fingerprint in 2^48 tries, and undo the first one's result. |
| Copy names and messages | Only the four signers have them, and they are the first to go when room is short. |
| **Each row gains a handle: 12 bytes of unkeyed hashes** | Kept. Honest parties' rows are then equal, byte for byte. A collision only picks out one more signature to verify. |

A signature takes 107.6 bytes in place of 95. Rows of earlier releases have no handle and cannot be copied, so the guard refuses to leave them with fewer than four parties.

## Finding what is missing

| Option | Verdict |
|---|---|
| Follow each peer's log from a stored position | Every row crosses the network six more times, always. |
| Hash a stamp's rows when asked, under a fresh challenge | Each restart would read the whole store at seven parties. |
| Keep an unkeyed sum of each stamp's rows | A liar can solve for made-up rows that make a party's sum equal to an honest peer's, and so hide that peer's. |
| **Keep a count, and a sum under a key for each pair of parties** | Kept. The writer adds one SHA-256 and six AES blocks to each row, and the sums end the index file. |

Where the sums differ, the party fetches all of that peer's rows for the stamp, and stores those that it lacks. Only one peer at a time has a stamp, so after the first the other five usually compare equal, and a new disk receives each row once. Six stamps go at once, which shares the reading among the peers. A peer that is late or has had ten seconds gives way, and keeps its place.

No progress is stored. After a kill, the stamps that were finished compare equal.

Passes also go on after the first, for stamps that a peer has closed since. Without them, an hour of missed publications would hold up the next restart for nine minutes at the peak. They leave out what a peer had before its own start: retention counts running time, so a party that was down for a week would have everyone copy a day of expired signatures.

## Liars

- A name may have any number of copies. The party shows the first, and verifies up to 64, taking sources in turn, only when the coordinator disputes it.
- The first peer to send a row could say that it is about to expire, and the honest peers' rows would be dropped as equal. So a stamp's copies last as long as any peer says, and an empty file records that.
- When room is short, the largest source's copies go first.
- What is left: an honest party passes a liar's rows on with its own copies. Once no original is left, over 64 made-up rows under one name can bury the true one. The answer is then `retry`, never a final one.

## One mechanism

The copy that a sole holder passed on was a separate message, with the client's tags, verified by the sender, and filed under the complement of its name. It is now a one-row `Copy`. The tags protected nothing once any peer may send any row. That also ended [a known bug](bugs/sole-copy-repeats-crowd-a-link.md).

The messages speak of stamps, rows and opaque positions, and of no file. A store with one log for all stamps need only provide `List`, `Describe`, `Read` and `Receive`.

## Runs

Seven real parties, their coordinators and the callers shared four cores of a machine whose load average was 250 to 500. The disks were in memory. So these figures are floors, and the cap of 200,000 a second has been shown only on a simulated clock.

| Run | Stored | A new disk took | A plain restart took | Afterwards |
|---|---|---|---|---|
| Messages halve after 40 ms, 1,000 a second | 490,000 | 4.8 to 77 s, at 7,000 to 114,000 rows a second | | Cut short after five disks |
| They halve after 250 ms, 520 a second | 78,000 | 1.5 to 4.5 s, with the start | 0.4 and 1.6 s | 4,019 of 4,019 repeats got their signatures |
| The same, 1,000 a second, with a p99 of 5 s before any copying | 73,000 | 4 to 13 s | 1.2 and 3.1 s | No request failed meanwhile, and 72,723 of 72,723 lookups and repeats got their signatures |

The first threshold was a wrong guess. A peer that is short of cores is that late whatever it is asked for, so its messages shrink to the floor. `TestBusyPeersAreAskedForFullMessages` has that case. We did not confirm that it was the whole cause of the first run's slow disks.

In the second run, six of the seven new disks were sent each row once, and the last 1.3 times.

## Left undone

A stamp whose sums differ is fetched whole. If callers keep a trickle of late IDs under every open stamp at the peak, each restart compares up to ten minutes of rows with each party that restarted before it, at 90 s a party. Those differences lie at the ends of the logs, so subtracting the last rows from a sum would settle them.

## As built

| | |
|---|---|
| What is copied | The signature, and 12 bytes of hashes of its request. Keys and messages are not. |
| What a copy serves | A repeat, a cancel, and a lookup with key and message. A lookup by ID alone needs four parties that had the signature when it was made, and [otherwise gets `message_needed`](../docs/use/request-ids.md#when-a-signature-can-be-lost). |
| How long it is kept | Until its signature is `retention` old, and 1/256 of that more |
| The pace | At most 200,000 signatures a second, which is 15 MB of network and 22 MB of files. It slows down while signing is delayed. A day of 30,000 a second takes 3.6 hours or more, and a day of 300 a second two minutes. |
| When nothing is missing | 40 bytes and a small read for each stamp, from each peer |
| Memory | At most 1/32 of `memory`. Until its copies expire, each stamp that was copied also takes two files and about 1 KB, and lengthens a start. |
| If a peer is down or silent | It copies from the others, and goes on naming that peer. |
| If there is no room | It leaves those signatures out, and raises `short_retention`. |

A peer may lie, and no party can verify a signature without its message. So a copy replaces neither a result nor another peer's copy, and is verified when a caller brings the message.
