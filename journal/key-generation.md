# Key generation

**Stands in part.** The protocol and the keys dealt ahead are in `internal/crypto/dkg` and `internal/keys/create`. A party no longer loads every key as it starts, since they are [on disk](keys-on-disk.md).

The job: 60,000 keys, each from its own DKG, for at most 45 V a key across all seven parties and in 15 s; a label that
never gets two keys; and a party that restarts in well under a second. V is one `ed25519.Verify`, about 50 µs here.
Figures are from a 32-core Xeon that other work was loading, on the portable curve code, unless a line says otherwise.

## The proof of possession

A count of operations showed that proofs would be about half the cost: a fifth base multiplication for the dealer, and two
points a key for each of six checks. Both forms are in `BenchmarkProofs` (`internal/dkg`, at a487e64):

| Proof, for all seven parties and each key | Portable | Vector code | Bytes in a dealing |
|---|---|---|---|
| One for each key, checked in one random combination | 19.8 V | 5.9 V | 96 |
| One batched Schnorr proof for each dealing | 11.0 V | 2.9 V | 0 |

The whole run's arithmetic is 23 to 24.5 V with the batched proof (6.8 V with the vector code), so it would be about 33 V with
the other.

I guessed that a proof for each key would miss the bar on arithmetic alone. It would not. But the real cluster used 1.8 ms
of CPU a key where the benchmark used 1.2 (it adds TLS, copies and disks, and all cores were busy), and on the portable code
the batched proof is what leaves room for that. Its price is that the published proofs of FROST assume a proof for each key.

A third form, with an independent 128-bit challenge for each key, would shorten the scalars and be cheaper still. I did not
build it: powers of one challenge are the published scheme (I checked the formula against a description of it, not the
paper), and for one key they are exactly the Zcash Foundation's proof, so their vector runs through the real code.

**The batched proof was then dropped** (c1fe24f). It is published, but no proof of FROST uses it, and rule 17 asks for
published schemes, not published parts. Each key now has PedPoP's own proof. The whole run's arithmetic, from `BenchmarkRun`:

| Curve code | Batched proof | A proof for each key | The same, with the faster curve code of 1ad2624 |
|---|---|---|---|
| Portable | 23 to 24.5 V | 31 to 33 V | 22.9 V |
| AVX2 | | 12 to 16 V | 13.2 V |
| AVX-512 | 6.8 V | 11.4 V | 8.9 V |

So the faster portable code pays for the proofs. A dealing grows from 480 to 576 bytes a key, and the transcript not at all.
The figures under "On real processes" date from the batched proof.

## What a transcript holds

All seven dealings take 3,360 bytes a key: 3.4 GB on each party at a million keys. With additive pads, ciphertexts can be
summed like commitments, and the transcript takes 480. Recovery then checks one sum, at 0.35 V a key. What is lost is the
means to blame a dealer later, which nobody needs once all seven have signed that their shares are right.

The random combination of shares is a secret. Handing it to the variable-time check as the base scalar was the obvious
call, and safe with today's code only by luck, so it goes through the constant-time multiplication first.

## One key for each label

This is atomic commit with a coordinator that may vanish or lie. These options fell to reasoning, not to code:

| Option | Why not |
|---|---|
| Sign once; forget a run that gets no certificate | The certificate may exist. A retry makes a second one, and both spread. |
| Sign once; hold the labels for good | Two coordinators get parties 1 to 3 to sign one transcript and 4 to 7 another. The label is blocked for ever, with nobody at fault. |
| The same, but release the labels when some party swears never to sign | One broken party swears and signs anyway: two certificates. |
| Derive the polynomial from the label, so that every run is the same | A broken dealer changes its own part and gets many related keys for one label. It also breaks rule 4. |
| Paxos ballots on each label | Promises must survive a restart, which costs a disk write for each attempt. |

Chosen: sign twice. "Checked" binds nobody; "stored" is for good and needs seven "checked". I first expected to need ballots
to order rival runs. They are not needed: a party's latest dealing is its promise, it lives in RAM, and losing it only kills
the run. docs/key-generation.md has the argument, and `TestInterleavedRunsNeverSplitTheParties` searches for a counter-example. The
extra round costs seven verifications for each party and run.

Cells share nothing, so two cells could each certify a label. Asking every cell would make creation need them all, so one
cell makes keys. A dead first cell stops creation until the manifest drops it.

That left a hole, which reading the code found and `cells_test.go` showed. A key was confirmed on the first cell's disks alone.
If that cell died before the next had copied the key, and was then removed as the runbook says, the key was gone and its label
quietly got another. A removed cell whose nodes lacked the revision also went on confirming keys that nobody would copy, and
a first cell restored from old disks gave a label a second key if it could not hear the others.

| Option | Why not |
|---|---|
| Tell operators to compare key counts before removing a cell | It was the rule. A dead cell has no count, and keys can be made after the comparison. |
| Confirm once every cell has the key | Any dead cell stops creation. |
| Confirm once any other cell has it | The cell that takes over may not be the one that has it. |
| Each party waits for its own twin | Creation would need fourteen parties up. |

Chosen: four parties must be in step with their twins in the next cell. Four is the least that three liars cannot fake, and a
cell that can sign has four. The price is that creation stops while the second cell is down, until it is started or removed.

## A coordinator that returns the wrong key

The design keeps a dishonest coordinator from signing anything, but not from answering "create" with its own public key, to
which the customer then pays. I noticed this only when writing down what a look-up can be trusted for. The certificate would
prove the binding, but covers a whole transcript of half a megabyte. Signatures inside each answer do not survive the merging
of pages that differ. So vouching is a call of its own, which serves all four kinds of answer for one more round trip and
four verifications for each thousand keys.

## Finding what is missing

A hash of the set of transcripts is the usual way, but says only that two sets differ. Each incarnation's catalog only
grows, so a peer remembers a position, and nothing needs reconciling. Three parties exchange under 200 bytes in an idle minute.

Two traps showed up in reasoning about it. If signing waited for every transcript that a peer lists, one unreadable file, or
one lie, would stop a cluster of four: so a peer that fails to deliver counts as caught up with for signing, though not for
saying "unknown key". And another cell hears of a key only after it is confirmed, so it would call a new key unknown: hence
the first cell announces that it is making keys from the first step.

Of 14 checks broken on purpose, the first tests caught 10. The four that survived (the end of a lease, and three conditions
for "unknown key") now have tests.

## Starting fast

| Start with | Time | Memory a key |
|---|---|---|
| 60,000 keys from transcripts (`BenchmarkRecover`, one core) | 1.0 s | |
| 60,000 keys from the share log (`BenchmarkOpen`) | 54 ms | 215 bytes |
| 60,000 keys that were made one at a time | 363 ms | 404 bytes |
| 1,000,000 keys | 1.7 s | 213 bytes |

The share log is only a cache, so it is never synced. Finding a share takes 57 ns among 60,000 and 185 ns among a million.

## On real processes

`oncesig keys create --count N` against `oncesig dev`, counting the CPU of all parties and coordinators:

| Keys | Curve code | Time | CPU a key | The same call again |
|---|---|---|---|---|
| 60,000 | portable | 4.4 s | 1,797 µs, about 36 V | 0.15 s |
| 60,000 | vector | 2.6 s | 537 µs, 10.1 V | 0.16 s |
| 1,000,000 | vector | 61 s | 598 µs, 11.8 V | 2.4 s |

With a million keys, listing them all took 3.3 s, and a party was ready 2.0 s after a restart and 2.9 s after a wipe. Parties
peaked at 1.2 GB resident while making them, and one took 470 MB after its restart.

`go test ./test/e2e -run OneBackup -v -keys 60000`, with the machine's load average near 100, gave:

| Step | Time |
|---|---|
| Create | 11.9 s |
| Export; verify | 0.24 s; 0.62 s |
| With four up, one restarts, until it signs (with the tests' small pool) | 0.37 s |
| The same with its disk wiped | 0.59 s |
| Restore all seven from one backup, in turn | 3.4 s |

Every key signed after the wipe, and again after the restore.

## Keys made one at a time

A run costs each party about 30 signature checks and key agreements and four syncs, however few keys it makes, so 64 callers with one
label each got 180 keys a second, and left a transcript for each key. Now at most three small runs of one client and group are under
way, and the calls that wait share the next. Each keeps its own approval, and a run that is denied is tried again call by call.
Transcripts are saved by 16 jobs at once, and vouchers are checked outside the coordinator's turn.

`go test ./test/e2e -run OneAtATime -v -keys 60000 -peak 30000` gave 1,363 keys a second, with no late signature, in 4,803 transcripts
that a wiped party recovered in 1.0 s. **The goal of 2,000 was missed.** 64 callers need a call to take 32 ms, and it makes six trips to
the parties: Deal, Check, Store, Certify, Deal again, and the vouchers. The machine's load average was 60 to 450, and shorter runs gave from
560 to 1,298; 1,550 with the disks in RAM and no signing to speak of. One, two and six runs at once gave 217 to 257, 180 and 261, at load averages
that make them worthless.

### Where a call's time went

Timers on every step and job gave this, with 5,000 signatures a second and a load average near 80. A job's wait for a core was
0.3 ms, so my first guess, that runs queue behind refill, was wrong.

| Part of a call, with the second Deal already gone | ms |
|---|---|
| Waiting for one of the three runs | 11.5 |
| Deal; Check (of which arithmetic 0.9; 2.5) | 4.7; 7.4 |
| Store; Certify (of which two syncs each, on average 3.9; 4.8) | 9.5; 11.1 |
| Vouchers | 4.7 |
| Outside the desk | 18 |

The largest part was not in this package. A busy coordinator reads its connections only twice in each batch period, and a key takes two calls.

| Change | Keys a second, with 5,000 signatures | With 30,000 |
|---|---|---|
| Before | 643, 771 | |
| Certify carries the second Deal, and no party is sent its own dealing | 919, 866, 957 | |
| The same with six runs at once, not three | 764, 867 | |
| Three runs, and a connection that has made a key is read at once | 1,474 | 1,724, 1,343 |
| The same with six runs: not kept | | 873, 567 |

These are runs of 6,000 to 12,000 keys at load averages of 45 to 95. Six runs shorten the wait but nearly double the syncs. Certify carries a whole Deal, and does not
just list its keys, so that confirming has one set of checks.

Two whole runs of 60,000 at 30,000 signatures a second then gave 745 and 1,061, both below the earlier 1,363, so only the alternating runs above show a gain. In the first, which
ran beside other test suites, signing was late for 14 s. That also happened before these changes and with six runs, and its cause was not found.

That left the goal missed. What follows is the third attempt. Its drill is the same, with 12,000 to 15,000 keys at 30,000 signatures a second.
"Shared" is the 32-core machine with other work on it, at the load average given. "Alone" is one that ran nothing else, though its host did:
Check's arithmetic for 12 keys took 3 ms there, against 1.5 in a microbenchmark.

| Design | Keys a second, shared (load) | Alone, three runs |
|---|---|---|
| As above (731019e) | 894 (26) | 845, 1,003, 1,039 |
| Logs of transcripts (2643235), and signatures checked side by side (6fa19b4) | 1,383 (97) | |
| The same with six runs at once | 1,113 (98) | |
| And vouchers in the answer (86fec2c) | 1,670 (16), 984 (96) | 1,225, 1,200, 1,440 |
| The same with two runs at once | 1,383 (77) | |
| The same with five | | 1,397, 1,479, 1,580 |
| Three, with exact timers: not kept | | 1,301, 1,269, 1,482 |
| Three, with exact timers and eight threads at least: not kept | | 1,197, 1,258, 1,384 |
| Six, with both | | 1,438, 1,553, 1,625 |
| Keys dealt ahead (abecb44), eight runs at once | 1,296 (127) | see below |
| The same with four | 1,891 (120) | |

I expected the syncs to be the cause, and then the parties' timer slack. Neither was the most of it. Timers in the best run with three runs at once gave:

| Step | The coordinator waits, ms | A party takes, on average | Of which |
|---|---|---|---|
| For a free run | 8.1 | | |
| Deal | 4.6 | 1.4 | arithmetic 1.1 |
| Check | 6.9 | 3.1 | arithmetic 2.8 |
| Store | 5.5 | 2.1 | sync 1.2 |
| Certify | 6.3 | 2.7 | sync 1.1, vouchers 0.5 |

So a trip costs 3.5 ms whatever it carries: it waits for the slowest of seven processes that are busy signing. More runs at once shorten only the first row,
and each cost a party 5 ms of arithmetic. That called for fewer trips and cheaper runs.

### Keys dealt ahead

| Option | Why not |
|---|---|
| Store and certify spare keys, and bind a label in a record of its own | Rule 19 puts the label in the transcript. Fetching, backups and handovers would all need a second kind of record, and a rollback could give one key two labels. |
| Parties send "checked" and "stored" to each other | It saves two of eight one-way trips, for 84 more messages a run. |
| Confirm on seven "stored", and certify afterwards | If the coordinator then died, a confirmed key would not sign until someone asked for its label again. |

Chosen: a **stock** of 100 keys is dealt and checked with no labels, and stays in RAM. A Deal names some of its keys, and each party cuts a transcript from
them and signs "checked" at once. The transcript stands alone, with the stock's serial and its place in it, so nothing downstream changed. It is form 4, which 1aa62fc cannot read.
Stock is made only when calls are sharing runs, and any doubt falls back to dealing.

Two rules keep it safe. A party cuts each key once, and since stock dies with its memory no rollback repeats one; a certificate needs all seven, so one honest party suffices.
And merging Deal with Check breaks the argument against a split, which I nearly missed: party a could check U and then T, and b T and then U, and each store its last. The
argument needs T to have been *dealt* after U was checked. So a party burns all its stock when a run that it checked ends unstored.
The coordinator sees the public keys before their labels and chooses the pairing. It could already discard runs whose keys it disliked.

Cheap runs made their announcements count: telling six peers of each took as many messages as the run. While more are under way, peers are now told at each tick (68fc74e). That was not timed by itself.
With it, alone, in turns:

| Code | Keys | Keys a second | A wiped party has them on disk |
|---|---|---|---|
| 731019e | 12,000 | 878, 1,084, 1,024 | |
| **Eight runs at once** | 60,000 | **1,701, 2,141, 2,166** | 1.8 to 1.9 s, in about 12,000 transcripts |
| Five | 25,000 | 1,945, 1,994, 1,898 | |
| Twelve, which leaves a third more transcripts | 25,000 | 1,981, 2,232, 2,081 | |

**Two runs of three met the goal of 2,000.** In the first round the host kept the processors waiting for 79 s, against 8 and 21. No signature was late with the new code. All this is one cell
on loopback: 64 callers cannot get near 2,000 a second across sites, where a call takes three round trips to the furthest party. Two cells were not timed.

### Logs of transcripts

A file for each transcript cost two syncs and a worker, twice in each run. On a slow disk, retries added a write each, until they held all 64 of a party's
workers and signing's journal waited behind them. Now each directory has one writer, which appends all that waits with one sync. Reads, which could do the same harm, take eight workers at most.

- Two logs, not one: pending transcripts must go when certified, and a log of their own is simply removed. The log of certificates is never rewritten, so no bug in compacting can lose a key. A damaged page stays, and a later copy wins.
- A page of contents leads each group, so a start reads little. If it is damaged the pages are scanned.
- An append can be read before it is synced, which a renamed file could not. So a start syncs any transcript that the share log lacks, and rewrites a pending one before signing for it again.
- A page opens only at its own offset, so each write is read back, in case the file has changed under its writer.

### Recovering a transcript for each key

1aa62fc left those. `go test ./test/e2e -run SmallTranscripts -v -keys N -peak 1` makes them, with no signing:

| Transcripts | The wiped party has the keys | They are on its disk |
|---|---|---|
| 10,000, before | 1.6 to 2.3 s | 7.7 to 9.4 s |
| 20,000, after | 3.0 s | 10.0 s |

Past 32 MiB unsaved, fetching used to wait for the disk. The bound is now 128 MiB, which holds 60,000, and a new key's certificate goes ahead of that backlog. A fetch
takes 256 transcripts, not 64, since each cost 5 ms of the machine's turn in scanning what is still wanted. 60,000 were not timed. They would take about 9 s, **against a goal
of 5**: each needs seven verifications and seven key agreements. Batching syncs does not cure the disk's part. Small files went at 1,600 a second as now,
3,400 at best with batched syncs, and 5,100 with none, so it would take a format with many transcripts to a file.

With the logs, all 60,000 were timed: held in 4.6 s and on disk in 4.7 s, in one run at a load average of 100. Two more changes went into that. An answer of 256 transcripts is now
eight jobs, so that more than twelve cores can work. And the seven signatures go through the vector code side by side, in 71 µs where `ed25519.Verify` took 400 to 500. That is the same
equation and not a random combination, which would accept a commitment with a small-order part that a strict verifier refuses. What is left is 0.5 ms a transcript, mostly seven X25519s,
so a signer with four cores, which gives this two, would need about 17 s.

### Batches across three sites

When 60,000 keys went from 12 s to over 20, sharing runs was a suspect. It is not the cause: a call of 1,000 labels fills its run, and five are under way at once,
as in 1aa62fc. The shorter run saves a trip and a seventh of Check's bytes, which did not show: 20,000 keys in the harness's network mode took 4.4 and 6.8 s with it,
and 5.0 and 5.2 s without.

Counting bytes gave a likelier cause. A coordinator receives seven dealings of 576 bytes for each key and sends 42, so 60,000 keys are 1.5 GB through the one that the SDK prefers:
1 Gbit/s for 12 s. Any change in what a byte costs on those machines' links shows in full. I could not limit a link's rate on one machine, so this is not proved. The SDK now gives
the calls of a long list to its healthy coordinators in turn, which shares the bytes and puts more runs under way. In the network mode, with four threads for each node and load averages of 180 to 215:

| 60,000 keys | Seconds |
|---|---|
| 731019e | 10.9, 11.5 |
| One coordinator | 13.4, 11.3 |
| In turn | 11.1, 6.5 |

Another guess, that runs queue behind the filling of the reserve, explains little: 11.8 s with a pool of five million, and 10.3 with 20,000. Not built: packing the points, and having the coordinator
sum the ciphertexts, which together would halve the bytes.

## Answers with a party down

A label that exists was refused with `retry` while any party was down, since only all seven confirmed a key. Its certificate already shows
that all seven stored it, so four parties' word now does. With the first cell down, another cell's four do, if the heir holds the key. A removed cell's word
counts for nothing: it may hold a key that was never copied.

`unknown_key` is a real trade-off. After a restart with one party down, "no such key" looks exactly like "the other six were rolled
back to before it". Waiting for all seven was never wrong and could be `retry` for ever. Now a party with some keys needs every peer that it can reach, and three
at least. The answer is untrue only if all of those lost the key; nothing is lost by it, since creating still needs all seven.

## Why two racing runs cannot split the parties

Two racing runs could still block a label for good, if some parties stored one and some the other. That cannot happen either. When a party deals for a label, it abandons its earlier run for that label, and if it had checked that run it also burns its spare keys. Suppose that party 1 stores run T and party 2 stores run U. Storing needs all seven checks, so party 1 checked U before it dealt for T, and party 2 checked T before it dealt for U. But a run is checked only after all its dealings, so each run was dealt before the other, which is impossible. Only a broken or rolled-back party can [split the parties](../docs/runbook.md#cannot-create-keys).

## Catching up, as built

The more a party's answer claims, the more it must have copied first.

| Before it | It must have |
|---|---|
| signs | all that three peers can give it |
| lists keys | all that three peers list |
| calls a key unknown | all that every linked party lists |

A party with no keys waits for all six peers. No timeout ends the wait before listing keys or calling one unknown.
