# Succession

**Stands.** The code is in `internal/keys/succession` and `internal/keys/handover`.

The job: hand 60,000 keys to new parties in 15 s, while the old ones sign 30,000 a second, with only four of them up, by
rules 21 to 24. Without it, one operator's departure ended key creation for good, and stolen secrets added up.

The options in the tables fell to reasoning unless a line gives a figure. Only the chosen design was built.

## Where the successor runs

| Option | Why not |
|---|---|
| One process holds both epochs' secrets | It breaks rule 23 by one slip, and an operator who stays would put the new secret where the old one may have been stolen. |
| Old parties dial new ones, and deal directly | The transport would need two manifests in one handshake, and the old epoch a leader to choose the dealers. |
| Coordinators carry the messages by themselves | Several would repeat each other's runs, so they would need a lease, and 17 MB for each 1,000 keys would pass through a process that is at its peak. |

Chosen: the successor is a plain new cluster, and a command carries the messages, under a coordinator's identity. It keeps
nothing, so "resumes after a crash" needed no code: every pass asks the parties what is left.

Coordinators keep their secrets. Rule 21 renews every secret of an epoch, and an epoch is its parties; a coordinator is trusted with
nothing and can be replaced by a revision. One process that serves both epochs is what lets an old ID keep its result.

## Telling the epochs apart

A stamp is a cell and a panel, and released clients store stamps, so it could not grow a field. A successor's cells are
therefore numbered from the next hundred, and that number is in its ID. Routing by cell then finds the epoch, in the
coordinator, in the SDK and in the courier's one host.

I expected a client that is behind to need a new message on the stream. It needs two hints. A stamp from an unknown cell makes
the SDK fetch the manifest before it hands the stamp out, so the move refuses no request. And tags for a successor start with
four bytes of its ID, or a coordinator could only say `denied`, which is final. An epoch's number would have been one byte,
but rivals share it, and the client would never have seen the rival.

The first test with two coordinators found a hole: one that lacked the successor's manifest answered its IDs with
`outcome_unknown`, which tells the caller to sign again. It now says `retry` for the next hundred cells.

A rival counts only if it branches at or after the client's pinned epoch. A handover that is abandoned, say for a new operator's
death, leaves a signed rival in public, and any coordinator could otherwise stop every client for ever.

## Knowing that it has ended

A new party must not make keys, or call one unknown, before it has them all, and must still know that after it is wiped or
restored from a backup with the old epoch destroyed.

| Option | Why not |
|---|---|
| A flag on disk | Lost with the disk, and no backup has it. |
| A revision of the manifest | Another ceremony, and it takes the operators' word for the keys. |
| A list of old transcripts, signed by four old parties | 32 MB for a million keys made one at a time, and repeated runs make lists differ. |

Chosen: four old parties sign a hash of their sorted keys, and the new ones certify a transcript with no keys. Catching up,
backups and restores carry it with no new code.

Four parties can agree on too few keys, if three lie and the fourth was rolled back, and no protocol that works with four up can
tell. Nor does a party's promise to make no more keys survive a rollback. So a handover can be run again at any time before
retirement, and the check compares backups and clients' lists, not the parties' word.

## Reusing key generation

The dealing, the summing, the transcript and Certify are shared; a handover swaps the proof of possession for a check of the
constant term. It drops the "checked" round, which exists only to keep a label from two transcripts: two sharings of one key do no
harm (rule 23). Up to 256 old transcripts of a group become one, or keys made one at a time would each cost a run.

My first version took any run with one new source in it. Reading it as a dishonest courier, that allowed a thousand copies of each
key. A party now refuses a run that repeats any source.

It also waited for every old party, with a timeout that doubled, so one frozen party would have cost 35 s. It now waits a
quarter of a second past the fourth answer, and longer as dealers fail, so that quick liars cannot keep a slow honest party out.

## What the tests show

`TestAThiefNeedsTheThresholdInOneEpoch` gives a thief real shares and dealings, and solves the linear system exactly: three old and
three new secrets leave the key free, in each overlap tried, and four of either epoch yield it.
`TestHandoversUnderEveryFault` runs the real holders and couriers from a seed. The signing simulator has one cluster in each
world, so that no nonce serves two epochs is shown on real processes, by `TestNothingOfSigningCrossesEpochs`.

## Figures

`go test ./test/e2e -run HandoverAtThePeak -v -keys 60000 -peak 30000`, with both epochs and the load on one 32-core machine that
other work kept at a load average of 70 or more. The load is one SDK client, and pools hold a million nonces. It starts cold, three
seconds before the handover, and in four of these runs it had most of its first second late; the last column leaves out those seconds.

| Run | Handover | Late, from the handover's start until 6 s after the move |
|---|---|---|
| Inherit as `Refill` work | 3.1 s | not split by second; the worst 10 s had 95.4% in time |
| The same again | 4.8 s | 7,908, so 97.4% in time: a miss |
| Inherit as `Background` work, as it is now | 2.7 s | 0 |
| Three old parties down, load average 275 | 4.3 s | nearly all, until the move; nearly all before it too |
| The same, load average 83 | 2.5 s | 0 |
| Two cells in each epoch, at 1,000/s | 3.2 s, and 3.3 s until the second cell was ready | 0 |
| 1,000,000 keys, at 1,000/s | 46 s | 0 |

As `Refill` work, seven new parties could take half of their cores each, on the machine that the old ones signed on. Whether the
change or a quieter moment ended the misses, these few runs cannot say.

## The steps of a handover

| Step | Who | Does |
|---|---|---|
| Will | Old parties | Check the successor's signatures, and that it undoes no change to their manifest. Stop making keys for good, pass the successor on to every cell, and wait until their twins in the second cell have it on disk. Sign the hash of all their keys, the **estate**, together with the labels of runs that they stored without a certificate. |
| Certify | Old parties | Finish each such run that all seven have stored, so that it joins the estate. |
| Bequeath | Four that agree | Deal their weighted shares of up to 1,000 keys of one group. |
| Inherit | Every new party | Checks them by rule 22, then stores and certifies as above. |
| Vet | Old parties | Check that no new party's policy allows what four old policies forbid. They sign the estate only once all have passed, and check again after any change to the old policies. |
| Close | Every new party | Given four signatures on an estate that it holds, stores a transcript with no keys. Once that is certified, the successor signs and makes keys. |

The certificate of that last transcript shows that the handover has ended, and a retirement must carry it. The transcript also **holds back** the labels of the old runs that could not be finished. Calls for those labels get `retry` until their keys are handed over or the old epoch is retired. If one old party has more than 2,000 such labels, every new label is held back.

A new party signs once it has that certificate, a key that its epoch made, or the retirement. Until the retirement, it makes no key, lists none and calls none unknown while it has fewer inherited keys than the certificate counts, as after a restore of a [damaged backup](../docs/operate/backup.md#a-successors-backup).

A party that knows of a successor calls no key unknown and lists none, since the successor may have more. It confirms no run that was unfinished when it heard.

After a clash, the dealers must agree on which key keeps the label. One that holds both keys as confirmed, in no order, follows the others. None gives a label to a key that it holds as void or junior.
