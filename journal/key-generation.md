# Key generation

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

**The goal is still missed.** Untried: one log for pending and certified transcripts, which would halve the syncs, and vouchers in Certify's answer.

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

### Batches across three sites

When 60,000 keys went from 12 s to over 20, sharing runs was a suspect. It is not the cause: a call of 1,000 labels fills its run, and five are under way at once,
as in 1aa62fc. The shorter run saves a trip and a seventh of Check's bytes, which did not show: 20,000 keys in the harness's network mode took 4.4 and 6.8 s with it,
and 5.0 and 5.2 s without.

## Answers with a party down

A label that exists was refused with `retry` while any party was down, since only all seven confirmed a key. Its certificate already shows
that all seven stored it, so four parties' word now does. With the first cell down, another cell's four do, if the heir holds the key. A removed cell's word
counts for nothing: it may hold a key that was never copied.

`unknown_key` is a real trade-off. After a restart with one party down, "no such key" looks exactly like "the other six were rolled
back to before it". Waiting for all seven was never wrong and could be `retry` for ever. Now a party with some keys needs every peer that it can reach, and three
at least. The answer is untrue only if all of those lost the key; nothing is lost by it, since creating still needs all seven.
