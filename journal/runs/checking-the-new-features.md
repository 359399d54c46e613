# Checking jobs, imports, freezes, cells, the log and the key store

A model that wrote none of the code listed what the manual promises, recorded what clients sent and got while real nodes failed, and checked the record. This is a model's check, not an outside review. Its recorder is not in this repository.

It found no wrong answer, and no loss that the manual does not allow. One untimed row had one break, and several rows about time had more.

## Method

The recorder runs the unchanged binary, and plays its clients through JSON, gRPC, streams, the SDK and the command line. Each run has 100 to 130 s of load and faults. All nodes then restart, and every request is sent again.

| Run | Cluster | Faults |
|---|---|---|
| Jobs | Three gateways and PostgreSQL, whose default is to commit asynchronously | The database crashes. Nodes are killed, paused and cut off, and all seven disks are put back. |
| Power | Each party and the job store have their own ext4 volume | Three to seven parties are killed, and their file systems are shut down without flushing the journal |
| Keys | 14,000 keys, of which a party kept 0.8 MB in RAM. Keys are made and imported throughout. | Kills, pauses, cuts, empty disks and deleted indexes |
| Cells | Two cells, and six workers that freeze and thaw | A cell goes down. All restart, with three parties of each cell on old disks and only one other up. |
| Disks | One cell | 22 disks are replaced in turn, by the manual's guard and drain, beside other faults |

The runs were small, at 70 to 400 clients' tasks a second, on 16 cores that other work had overloaded. So their times say little. Jobs and Power ran at 42124be8, and the others at 57c5813e.

Each row below was seen to fail on a record in which some answers were spoilt. A build whose log is never synced lost 49 of the 373 signatures from the last second before a power cut, so those cuts do lose what is not synced. They tear no sector.

## Counts

| Promise | Run | Cases | Breaks |
|---|---|---|---|
| A job has one content, and one valid signature or none | Jobs | 14,503 | 0 |
| A job is never in doubt | Jobs | 27,411 | 0 |
| A cancel's outcome for a job never changes | Jobs | 1,002 | 0 |
| With all nodes up, every job ends | Jobs | 8,574 | 0 |
| A job in a file has one signature | Power | 4,514 | 0 |
| A signature of the last second before all lose power is kept | Power | 1,817 | 0 |
| The same before all are killed | Power | 1,061 | 0 |
| A confirmed key signs after all have lost power | Power | 1,216 | 0 |
| A freeze outlasts that too | Power | 133 | 0 |
| No node takes a power cut for a rollback or damage | Power | 10 | 0 |
| Keys on disk and new keys are found, listed and sign, and keep their labels | Keys, Cells | 290,838 | 0 |
| Imported keys keep their public keys, and sign | Keys, Cells | 6,584 | 0 |
| A freeze or thaw that was done holds at once, in both cells | Cells | 10,245 | 0 |
| Of those, after a restart of every node | Cells | 1,269 | 0 |
| Of those, after the rollback of three parties in each cell | Cells | 1,144 | 0 |
| With no fault, such a change takes under a second | Cells | 177 | 0 |
| Both cells have each new key, and any coordinator gives an ID's signature | Cells | 4,021 | 0 |
| A signature is kept while all seven disks are replaced | Disks | 6,871 | 0 |

A mock coordinator also tried [the two flaws](../freezing-keys.md#flaws-in-the-first-code) of the first code for freezes, between the command line and a real cluster. It held calls back, showed old and future marks, and replayed 138 calls. It undid no freeze that had been reported as done. This script was not run on a build with the flaws. From the start of a freeze to a denial in both cells took 12 to 26 ms, with no load.

## Misses

- **Doubt with all nodes up: 1 of 2,768.** A lookup by ID alone was in doubt, and named as unheard a party that had started on an empty disk 2.6 s before. The machine had stalled seven times in between. The signature was kept.
- **An answer took over a second: 90 of 88,847,** and 2 of 774 pages of keys. Most came while the machine stalled. Two did not: of the four parties that were up, three had been rolled back to before a key, and reading it got `retry` after 1.002 s. Listings got `retry` in that state too.
- **Under 99% in time: 2 of 22 windows** of ten seconds. Of the first tries that were owed service, 191 of 13,872 were late.
- **`/readyz` failed with four parties in reach: 7 of 2,623.**
- Those are of the three later runs. Power missed 1 of 4 windows, and `/readyz` failed 37 times of 653 in Power and Jobs.
- Once the disks had been replaced, 9,012 lookups by ID alone did not give the signature, which sending the request again did. The manual says so.
- The recorder was wrong once. It took the signatures of the freezes' probes for ones that nobody had asked for, which broke six rows in Power and in a first run of Cells. Without its closing questions about those IDs, both records hold in every untimed row.

## Three loose ends of an earlier record

That record had 777,028 calls, at a8807348.

| Seen | Traced to | Promise broken |
|---|---|---|
| A request was signed after a cancel in doubt, 1 of 12,944 | Two parties were forked and the network was split. The cancel reached the forks' side, and named three unheard parties. The request was signed on the other side, and the repeated cancel said `signed`. | No. After doubt a signature may exist. |
| A returned signature was lost, once | It was made on the side of two forks and two parties. Its coordinator was cut off from the parties 16 ms before the answer, so most likely only the forks synced it. Their disks were deleted 3 s later. | No, if so: every disk that held it was lost. The record does not show which disks those were. |
| A lookup by ID gave the signature after `message_needed`, 4 of 16,301 | Not traced, since the calls were not kept. That run had 14 forks, which [can cause it](../bugs/message-needed-taken-back.md). The same run again had none in 591. | Unknown |

The recorder now fails on the first and the last unless a fork is running. In the three later runs they had 391 and 10,445 cases, and no break.

## The whole check, after the last fix

At `487a6ba0`, the same recorder made 13 runs, with 158,171 IDs, 987,489 calls and 467 faults. Other tests shared the machine, whose load was five times its cores.

| Promise | Cases | Breaks |
|---|---|---|
| Signatures are valid, fresh, one for an ID, and only as asked | 1,581,036 | 0 |
| A returned signature is kept, and found again | 172,836 | **2** |
| Final answers and cancels stay true | 339,299 | 0 |
| Doubt has a cause, and ends | 374,091 | 0 |
| Jobs, in the SDK and at gateways | 161,350 | 0 |
| Imported keys | 9,396 | 0 |
| Freezes | 13,413 | 0 |
| Two cells | 3,534 | 0 |
| The log, through kills and power cuts | 4,618 | 0 |
| Keys on disk, new keys, labels and listings | 367,814 | 0 |
| Seven disks replaced in turn | 7,567 | 0 |
| Replies are well formed, with no false refusal and no crash | 1,675,050 | 0 |
| Three decks of `test/promises`, which saw 112,592 shares | 829,722 | 0 |

Both breaks were lookups by ID alone that were in doubt with all nodes in reach. One came after four parties had been killed, and one after two disks had been replaced. Sending the request again gave the signature. They fit [an open bug](../bugs/lookup-by-id-needs-four-copies.md).

- **Times:** 11 of 516,545 answers and 2 of 1,024 pages took over a second. 12 of 56 windows had under 99% in time. `/readyz` failed 171 of 9,336 times, and 3 of 3,360 SDK calls were not served by another coordinator.
- **What the manual allows:** 362 signatures were lost, all in the run that puts all seven disks back. 11 of 11,540 jobs had a second signature in the cluster, under another ID. One lookup gave a signature after `message_needed`, while a fork ran. A lookup by ID alone missed 20,613 of 97,811 signatures that were made near a fault.
