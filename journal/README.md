# The journal

Each entry records one design decision: the problem, what was tried, what was chosen, and what we guessed wrongly. An entry describes the code at the commits that it names, so its paths and figures may be old. The line under its title says whether the decision stands today. [The manual](../README.md#documentation) describes the product as it is.

The [bugs](bugs/README.md) and the [records of runs](runs/README.md) have folders of their own.

To read the figures:

- **V** is the CPU time of one `crypto/ed25519.Verify` on the same machine. A cost in V is usually the whole cluster's, for one signature.
- **The peak** is 30,000 signatures a second from 10,000 sessions, over 60,000 keys.
- **In time** means within 250 ms. [The aims](failover.md#the-aims) for a failure are 99% in time in every ten seconds, and no gap of 300 ms.
- The aims for CPU at the peak were 2.0 V with AVX-512 and 2.7 V with AVX2.
- "Argued" means that the rival was rejected by reasoning, and never built.

Older entries use two words in ways that the manual does not. "Front door" is the public API, and a "seat" there is room for a connection.

## Never reusing a nonce

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [Keep most nonces sealed on disk, with peers as witnesses](keeping-a-pool.md) | Memory only | A restart costs 62 to 83 s of CPU, against over 143 s | Yes |
| [Put all that safety rests on in one package that distrusts its callers](trusted-core.md) | A proof across four packages | Reading found slips elsewhere that would each have reused a nonce | Yes |
| [Copy a spend's inputs at the claim](planted-outside.md) | Share the caller's memory | One planted bug reused 3,360 nonces, and now reuses none | Yes |
| [The coordinator's fingerprints guard against a clone with a fault](clones-and-faults.md) | Members confirm their challenges | No wait between members, for one more group commitment at the coordinator. The rival kept 98.0% in time when three were cut off (simulated). | Yes |
| [A block carries its owner's MAC for each peer](lease-titles.md) | Owners announce each lease | Argued: twelve more messages, which race the batch | Yes |
| [Send an unsynced receipt after 10 ms, and release on two synced](slow-disk.md) | Wait for every disk | With two slow disks 100% were in time; one used to leave 0% | Yes |
| [Write one journal page for whatever arrived during the last write](spend-journal.md) | A sync for each spend | 0.55 ms for 1,000 spends, and 0.16 ms for one | Yes, by way of [one log](one-log.md) |
| [Give a party's host no traceback at all](tracebacks.md) | Remove only the profiles | A profile showed part of the key of 75 nonce blocks in 1,500, and a crash prints the same | Yes |

## One signature for each request ID

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [Releasing a share is the vote](request-ids.md) | Paxos on the signature | Paxos adds 20 to 50 ms, and had the higher median in all 15 pairs of runs | Yes |
| [A caller numbers its tries, and a later one replaces the earlier](tries.md) | Wait for the first try, and take it over | Each triple failure left 120 to 390 requests in doubt | Yes |
| [A caller keeps its signature until the parties are known to have it](custody.md) | Keep it for a second | A late acknowledgement and one restart lost a signature that had been returned | In part. [Acknowledgements](stored-before-given.md) replaced its sample and its marks for strays. |
| [Give no signature until two parties have synced it](stored-before-given.md) | Answer at once, and close each window of loss | Two windows were closed, and five more were found. It cost about 5 ms. | Yes |
| [Four seats ratify a signature before it is published](ratifying.md) | Publish whatever a caller takes | Cloned memory got second signatures. It costs a round trip. | Yes |
| [One function gives every final answer about a request ID](one-ruling.md) | Each kind of call judges for itself | Model testers found twelve answers that came too soon or never | Yes, but [proofs](only-proofs-are-final.md) replaced its waits |
| [Only proofs are final, and doubt is a prompt `retry`](only-proofs-are-final.md) | Wait 30 s for parties that are away, and then guess | The guess was taken back for 101 of 35,630 IDs | Yes |
| [A job gives up an ID in doubt, and stores that before it cancels](jobs-in-doubt.md) | Replace any ID that is cancelled | Argued: a cancel by hand would be followed by a signature | Yes |
| [One question says what a client may do with a key and a path](may-this-client-sign.md) | Repeat the request, or work the policy out from its parts | Three of the five ways to ask each had a fault | Yes |
| [The TypeScript and Python packages sign only jobs](packages.md) | Request IDs too | Argued: their logic would exist in three languages | Yes |
| [Members rebuild a signature that nobody published](orphans.md) | A coordinator sweeps for them | Three restarts lost 180 of 9,980 signatures; three kills now lose none of 6,780 | Yes |
| [Verify a published signature only when it is disputed](invalid-results.md) | The signers verify all, in batches | That would cost 0.34 to 0.68 V | Yes |
| [A final refusal takes four parties' word](refusals.md) | One party's | One liar could end any request | Yes, and [tries](tries.md) added `message_needed` |
| [Store results in logs of our own](result-store.md) | Pebble, bbolt | 1.3 µs a record, against 6 and 17 | Yes |
| [Only a few parties read an old signature](old-ids.md) | Every party reads; one holder is asked first | A repeat took 502 us and 122 KB of reads, and now 151 us and 48 KB | Yes |
| [Closed stamps are catalogued on disk](closed-stamps.md) | All in memory; a filter for each file | A day of 100 coordinators took 134 MB and 645 ms at a start, and now 1.8 MB and 70 ms | Yes |
| [One log for the journal and the results of all stamps](one-log.md) | A file and a sync for each stamp; results inside the journal | A signer at the peak made about 500 syncs a second, and now under 170 with any number of coordinators | Yes |
| [A party pulls the signatures that it lacks, by comparing each stamp with each peer](copying-signatures.md) | Copy rows under their owners' keys; follow each peer's log | Seven disks in turn lost 50 of 50 signatures, and now none. Argued: either rival moves or stores each row six times | Yes |
| [Close stamps early when their results fill the disk](full-results.md) | Stop signing until they grow old | A cell signed nothing for 229 s | Yes |
| [The client that fills the room pays for it, or is refused](paying-for-room.md) | The largest client pays; refuse without ever rewriting a file | Earlier clients lost signatures in 17 of 24 floods, and now in none of 600 | Yes |
| [A party does not start without its volumes](missed-mounts.md) | Make it safe to run on a bare mount point | One such start lost 93 of 1,140 signatures, and two fixes of that kind failed | Yes |
| [Give each of Vault's calls a new ID](transit-and-jobs.md) | Derive the ID from the message | Argued: that would repeat only while one stamp is open | No. Vault's API now needs a job store. |
| [A gateway keeps jobs in a database, with two shared commits for each](jobs-at-the-gateway.md) | One transaction for each write; sign first, and commit once | The first stored 3,760 jobs a second, against 48,000. The second could not prove `never_signed`. | Yes |

## Keys and trust

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [One proof of possession for each key](key-generation.md) | One for each dealing | It costs 5.9 V a key against 2.9, but no proof of FROST covers the cheaper one | Yes |
| [Deal keys ahead of time under load](key-generation.md#keys-dealt-ahead) | Deal for each call | Two runs of three then met the aim of 2,000 single keys a second | Yes |
| [A key is unconfirmed, confirmed or void](one-key-for-a-label.md) | The lower ID takes the label | 9 of 12 labels moved when a removed cell came back | Yes |
| [Unconfirmed rivals are ordered by ballots that all seven sign](label-ballots.md) | Each party stamps a run with the present revision | A model with liars gives a label two keys without the signatures | Yes |
| [Take no empty disk for a new cluster, and restore only what was confirmed](empty-disks.md) | Go by the manifest's first revision | That failed 25 of 28 seeds of lost disks and restores | Yes |
| [A request names a parent key and a path](derived-keys.md) | It names the child | Argued: every client would pay a base multiplication for each request | Yes |
| [Fix the Unicode version of paths](derived-keys.md#unicode-versions) | Refuse paths that change between versions | Argued: that would lock their funds | Yes |
| [A successor is a plain new cluster](succession.md) | One process holds both epochs' secrets | Argued. 60,000 keys moved in 2.7 s at the peak, with no request late. | Yes |
| [Each guard of a revision or succession takes a quorum's word, and a stale successor is refused](whose-word.md) | New parties follow the old epoch's revisions | Argued: they would obey the admin keys that a succession is held to be rid of | Yes |
| [A successor obeys what its predecessor revokes](revocations-across-epochs.md) | The old policies bind it wholly until the retirement | Argued: the new operators could grant nothing by themselves for a day | Yes |
| [Every operator allows the exact list of an import](importing-keys.md) | A client's right to import | Argued: one stolen token could give labels keys that it knows. 60,000 keys come in within 15 s. | Yes |
| [Operators deal an export, and running parties never do](exporting-keys.md) | A courier, as in a succession | Argued: no message can then make a party give shares away. Reading the rule first found seven flaws. | Yes |
| [Parties certify a freeze, and the certificate is the record](freezing-keys.md) | The owner signs it | Argued: nobody can tell when an owner signed. A million frozen paths add 1 to 2% to the parties' CPU. | Yes |
| [A coordinator keeps one memo for all epochs, and a party serves it only once it has that](facts.md) | A log of certified claims and waivers | Argued: no new certificate, and 4 MiB at a gateway in place of up to 400 MB. It ended eight wrong answers. | Yes |
| [A freeze's mark is chosen before its first try](identity-of-freezes.md) | A record that says which try succeeded | Argued: a fourth round trip and a new format, and it would not free marks of the clock | Yes |
| [One package asks several parties](asking-several-parties.md) | Each caller keeps its own tickets and deadlines | Two of five went on waiting for a lost link. It saved hardly a line. | Yes |
| [A call about freezes waits for its answer](waiting-for-freezes.md) | Refuse it after a second, and let it go on for its repeat | That caused four more bugs. On starved parties 9,000 paths failed 3 times of 3, and now take 7 to 31 s. | Yes |
| [Pin the cluster's ID in the party's secret](setup-and-policy.md) | Trust any manifest that the operator signed | Argued: a host could choose its own witnesses | Yes |
| [Parties pass on every operator's policy](revocation.md) | Each sends only its own | One host undid a revocation, and 10 of 10 requests were signed | Yes, as part of the next row |
| [Relay all signed files, and have commands ask the parties](signed-state.md) | Believe the file at hand | Old files were believed in five places, each with a failing case | Yes |
| [Fail a command that has no evidence, and let coordinators and backups notice lost disks](no-evidence.md) | Pass with a note | After all seven disks were wiped, `backup verify` passed and nothing raised an alarm | Yes |
| [Prevent the harms that the manual warned of](warnings.md) | Warn | Of 26 warnings, those that a node can check and that break no script became defaults | Yes |
| [Fix each fault that the manual excused, or say why it stays](caveats.md) | Leave the caveat | A reading found 50 groups of them | Yes |
| [A successor signs on any sign of its handover's end, and makes keys only with all that it brought](damaged-backups.md) | One flag for both | Two damaged files stopped 100 sound keys from signing, and one gave a label a second key | Yes |
| [Pack a backup's transcripts, and sort on disk](streaming-backups.md) | A file for each run, and every key in memory | A key made alone took 2,400 µs to export, and now 84. Ten million keys verify in 262 MiB. | Yes |
| [A client approves with a MAC for each party](approval-tags.md) | An Ed25519 signature | 33 ns a check, against 49 µs | Yes |
| [Count the keys' memory, and make no more once it is full](key-memory.md) | A limit on their number | A key takes 237 bytes in bulk, and 806 when made singly | Only for keys that cannot leave RAM |
| [Keep keys in sealed, sorted segments beside the logs](keys-on-disk.md) | Pebble | Finding a key takes 6 us against 14, and a host could edit Pebble's indexes | Yes |
| [A second client can hold a veto](second-approver.md) | The parties parse transactions | Argued. It costs under 2% more CPU, against an aim of 5. | Yes |
| [A credential covers one call](credentials.md) | A fixed one for each coordinator | A coordinator could collect that and use it elsewhere | Yes |
| [An audit sorts on disk](sorted-audits.md) | All in memory; a sliding window | Eight million signatures took 1,452 MiB, and now 97 | Yes |
| [Only one named series of exports frees audit records](whole-audits.md) | Every export does | One copy on the side let a party delete 8,606 records that the regular exports never got | Yes |
| [Search the signed exports, and record events without waiting](audit-find.md) | Ask the parties, or keep an index | Argued. 100,000 signatures are searched in 75 ms, or 520 ms by derived address. | Yes |
| [Two commands of the operator's seal a party's secret](sealed-secret.md) | A client for each KMS | Argued: no new format, command or dependency | Yes |

## Speed

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [FROST3 by default](binding.md) | RFC 9591 | 1.27 V of cryptography, against 2.31 | Yes. Both can be chosen. |
| [Curve arithmetic of our own, on vectors](curve-backend.md) | filippo.io/edwards25519 | 0.7 V with AVX-512 and 1.8 V with AVX2, against 6.4 | Yes for points. Scalars went back to the library. |
| [Keep the path from a batch to its signatures, and repeat less work in it](spend-path.md) | Redesign it around the batch | It fell from 1.71 V to 1.55, and a bare path costs about 1.5 | Yes |
| [Use the standard library's AES](cpu.md#our-own-aes-code-built-and-removed) | Our own | Ours saved only 3% | Yes |
| [All coordinators send on one beat of the clock](batching.md) | Each sends when it likes | 45,000 thread switches a second, against 80,000 | Yes |
| [Replicate a batch as one group, and hurry only what a caller waits for](spreading-results.md) | Send sums with the next batch | 4 to 5% less CPU with no added wait, against 6 to 10% for 15 ms more | Yes |
| [Commit a beat's sums with the last, and trickle checkpoints](two-commits-a-beat.md) | Sync each batch of sums as it comes | A p99 of 46 to 48 ms with 162 syncs a second, against 50 ms with 297. The rival's median is 3 ms lower. | Yes |
| [A quiet coordinator waits for company, unless its callers wait for it](quiet-cluster.md) | Send each request at once | At 1,000 a second, 23 V against 46 to 61, together with the single loop below | Yes |
| [Whoever finds the state machine free runs every waiting step](the-turn.md) | A plain mutex | 210,000 signatures a second under overload, against 191,000 | Yes |
| [One loop wakes for all datagrams and timers](wakes.md) | A goroutine for each | A quiet signer uses about a fifth less CPU | Yes |
| [A quiet cluster's batches keep to the beat, and wait for one another](counting-the-work.md) | Each has its own sync and curve job | At 1,000 a second, 21 to 23 V against 24 to 28. The entry also says why the peak misses its bar | Yes |
| [Acknowledgements and a few results ride with batches, and a whole packet needs no marks](fewer-packets.md) | Wider spacing of batches; huge pages | About 7% less CPU at 1,000 a second, with no added wait | Yes |
| [A stream of many small batches is paced](gateway-cpu.md) | Only one of large batches is | With 70 SDK clients, coordinators use about 7% less CPU | Yes |
| [A crowd of busy streams sends every second period](gateway-cpu.md#a-crowd-of-clients) | Every period | With 30 clients each, gateways use about a fifth less CPU, for 10 ms at the median | Yes |
| [A seat keeps its names by batch](names-by-batch.md) | A lock for each stamp | A saturated signer makes 55% of what its cryptography allows, where it made 39%. Locks saved no CPU. | Yes |
| [Send four points in five coordinates, and results by reference](bytes.md) | Compressed points | They cost 2.3 µs a signature, against 10. Traffic fell from 4,270 bytes to 2,724. | Yes |
| [Write the journal directly over zeros](disk-writes.md) | Append and sync | 103 µs of CPU for a write, against 277 | Yes, for [the log](one-log.md) in front of it |
| [Keep within the cgroup's memory, and refuse too little](reading-the-machine.md) | Go by the setting alone | At 64 MiB a coordinator took seven times the CPU that it takes at 192 | Yes |

## Networks, failures and overload

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [Frames of our own between nodes](transport.md) | A gRPC stream | 5 µs a small message, against 32 | Yes |
| [Datagrams with parity](links.md) | TCP with BBR; kcp-go | A p99 of 36 ms at 1% loss, against 212 and 48 | Yes. The next row replaced its way back to TCP. |
| [Choose UDP or TCP by trial, and spread TCP over many connections](tcp.md) | Leave UDP only when nothing passes | With UDP shut and 0.1% loss, a p99 of 47 ms against 16 s | Yes |
| [Tell a path's own loss from a full queue's by its pattern](two-kinds-of-loss.md) | Cut the window first, and see whether the loss goes on | When 30% loss begins, 63 ms of messages are late, against 785 (in a model) | Yes |
| [A window on what is with the parties](controllers.md) | About fifteen separate signals | 34,600 a second in the worst second of an overload, against 20,000 (simulated) | Yes |
| [Ask about a likely repeat before spending nonces on it](overload.md) | Treat all requests alike | 47,800 new signatures a second in a storm of retries, against 36,800 | Yes, but it now [asks every party](tries.md) |
| [Share a surge out before any queue is reported, and do not hedge it](surge.md) | Wait for the parties' word | 28,800 signatures in a flood's first second, against 21,000 | Yes |
| [In a burst, serve the newest first, pace the window, and put off idle leases](bursts.md) | Oldest first, and lease by the load of the moment | 48 to 77% of a first burst in time, against 9 to 36% | Yes |
| [Hedge when a heartbeat is overdue and other links are punctual](failover.md#noticing-that-parties-have-failed) | Hedge whatever is late | A starved coordinator hedged twice as much as the others, and its window kept 98.06% | Yes |
| [Scout all lanes at once when parties withhold](scouts.md) | Try them in turn | Over 99.6% were in time, against 88 to 92% (simulated) | Yes |
| [One judge says which party is late](judge.md) | Eleven signals in 14 files | With one slow machine, 96.8% in time in the worst seed, against 74% (simulated) | Yes, and the next row took that case to 99.4% |
| [Beat twice as often, and count only a true silence](failing-sooner.md) | A low threshold on rare beats | With UDP shut on three machines, 99.7% in time against 98.0%. Hedges no longer come in bursts. | Yes |
| [Keep calls at their gateway when all gateways suffer](staying-home.md) | Leave any that is late | When three 4-core machines froze, 97.8% in time against 13.7% on the same machines | Yes |
| [Pace all the work of recovery](recovery-load.md) | Do it at once | When three of seven machines died, 99.6% in time against 0.9% | Yes, but it was [only half of the cause](staying-home.md) |
| [Reach a distant standby through many connections](failover.md#a-distant-standby) | Keep one warm with padding | 0.2 s of traffic was late, against 0.5 to 1.9 s | Yes |
| [Hold the SDK's retries back by turns](failover.md#retries) | A budget | 4,700 tries for 2,000 calls, where there had been 22,000 | No. See the next row. |
| [Pay for retries and moves from one budget](sdk-calls.md#holding-back) | Turns alone | Under 1.25 tries a call in an overload, against 4.7 (in a model) | Yes |
| [Move a call on silence, or on its coordinator's own word](sdk-calls.md#when-a-call-moves) | Move it at the last moment | Argued: that would discard the coordinator's own hedge | Yes |
| [All but urgent refill shares one budget](failover.md#restocking) | Refill on every free core | On two cores none of 12,131 were late, against 2,230 of 12,694 | Yes |
| [Lease idle lanes slowly when machines return](failover.md#when-three-machines-come-back) | Lease them at once | 99.99% in time, against 94.37% | Yes |
| [Send a failover's backlog in parts, on all threads](three-failures.md) | Quicker heartbeats | Traces put the loss after the hedge. With the next two rows, 99.2% were in time, against 98.4%. | Yes |
| [Meet a failover with all threads, an open window and parity](failover-backlog.md) | Only steer the moved calls better | 470 to 1,800 late calls at a fault, against 660 to 3,800. Steering alone showed no gain. | Yes |
| [Where most parties stall, allow each 48 ms](usual-stalls.md) | Flee each stall | 0.06% late, against 0.23% (simulated) | Yes |
| [A standby must speak before calls move to it](unproven-standbys.md) | Be stricter with late pongs | 14 calls were late, against 55 (simulated) | Yes |
| [Refill and copying slow down while batches are delayed](recovery-gives-way.md) | Fixed budgets | With those, a return left 7% in time on a full machine | Yes |
| [Many coordinators share a handful's leases, rest, and take turns](many-coordinators.md) | Each acts as one of seven does; small blocks | A hundred signed 1,500 of 30,000 a second | Yes |
| [Link twins through the two lowest cells and a ring](many-cells.md) | Link them all | 16 cells have 3,236 connections, against 5,568 | Yes |
| [Lease a standby cell's lanes only on need](cells.md) | Lease them all | Eight cells sign 930,000 a second, against 600,000 | Yes |

## The public API

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [Split one port between grpc-go and HTTP/1.1](public-api.md) | connect and vanguard | 37 µs for a unary gRPC call, against 128 | Yes |
| [Keep our HTTP/1.1 loop and listener](own-http1.md) | net/http on Go's listener | With 10,000 TLS connections a coordinator took 175 µs, against 288 | Yes |
| [Trim the door's passes and hand-offs](door-cpu.md) | Carry a stream's frames past grpc-go | A JSON call costs a fifth less, and one on a stream 4% less. The rival was argued. | Yes |
| [Keep grpc-go's HTTP/2](front-door.md#no-goroutine-for-a-connection) | Our own | Ours was 0.35 V cheaper, but nobody else would have found its flaws | Yes |
| [Verify one signature at a time in the SDK](public-api.md#why-the-sdk-verifies-one-signature-at-a-time) | Verify in batches | Argued: a batch can accept a signature that `crypto/ed25519` refuses | No. See the next row. |
| [Verify in batches, with hints from the coordinator](sdk-calls.md#the-callers-cpu) | One at a time | 26 to 39 µs a signature, against 85 | Yes |
| [Keep a job's state in one transaction](job-store.md) | One statement outside a transaction | Behind PgBouncer, up to 44% of those failed | Yes |
| [Keep the file of jobs in SQLite, with a chain of checksums](job-file.md) | More checks around bbolt, or a tree of our own | One flipped bit made bbolt forget jobs or crash | Yes |
| [The parties witness the job store, in a poll beside the spend](job-witness.md) | A note for each gateway; marks inside the spend | Notes let two primaries both sign. A poll costs request IDs nothing, and serves cancels and lookups too. | Yes |
| [Keep open and ended jobs apart, in one table with the marks](job-store-layout.md) | One table, or partitions by hash | 1.9 KB of log for a job with a random name, against 4.9 and 3.5, for more CPU | Yes |
| [An empty value is refused](api-input.md) | It means the default | A worker with an unset variable signed anew on each try | Yes |
| [A token must look random](tokens.md) | Only RFC 6750's characters, and a warning | `payments-workers` would still sign. Of 500,000 tokens from `openssl rand -hex 16`, none was refused. | Yes |
| [A balancer's checks use no TLS](balancer.md) | Checks under TLS | With 9,500 connections, none of 160,000 calls was signed | Yes |
| [Each of the balancer's backends checks what its calls need](balancer-checks.md) | `/readyz` fails with the store | Argued: request IDs would stop with the database | Yes |
| [400 connections from the balancer to each gateway](balancer.md#the-collapse-was-the-configurations) | 2,000 | At 10,000 calls a second, none was in time after a fault; now 99.97% or more | Yes |
| [A client's rate limit takes a batch whole, on credit](gateway-clients.md) | A token bucket that takes the rows that fit | Argued: a batch that is sent again whole would never finish | Yes |
| [The Solana worker reads every block before it pays again](solana-proof.md) | Take a node's "not found" | Argued: a node says that too when it is behind or pruned | Yes |

## Testing

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [Simulate the real code from a seed](simulator.md) | A few thousand seeds | 46 of the first 100,000 seeds failed, none on safety | Yes |
| [Simulate whole coordinators, cells and epochs, from scripts](sagas.md) | A copy of the router in the simulator | 74 of 800 seeds failed on 0.7.0, among them five faults that testers had found by hand | Yes |
| [Run the gate's jobs side by side](gate.md) | One step after another | That took 55 minutes, on a quarter of the cores | Yes |
| [Judge each timing case over ten seeds](ten-seeds.md) | One seed | 14 of 29 cases missed their bars on some seed | Yes |
| [Each attack must rob a build that lacks one protection](control.md) | A flag in the product | Argued: a hostile host sets flags. Each attack stole 3 to 12 key shares from that build. | Yes |
| [Make the safety workloads race for the same nonces](races.md) | Workloads that could not fail | Broken builds reuse over 50,000 commitments, and the real one none | Yes |
| [The harness keeps 16 bytes for each commitment](harness.md) | Keep every batch | That would write over 20 GB in half an hour | Yes |
| [The harness carries real packets](network-harness.md) | Delay whole messages | It had passed a workload that kept 21.7% in time on real machines | Yes |
| [The harness judges after the load](lighter-harness.md) | Judge as it goes | Verifying alone took 2.3 cores | Yes |
| [The harness explains misses from its links, and puts callers at sites](honest-harness.md) | Marks in the nodes; a TCP proxy | Argued: no cost to the nodes, and real TCP. Its own sends went from 158 ms late to 4 to 13. | Yes |
| [The harness's sessions find failures for themselves](measuring-sticks.md) | Tell them | Argued: real callers have only silence to go by | Yes |
| [A check excuses only what the manual does](excuses.md) | Excuse what failed | The checks had passed with 101 bugs present | Yes |
| [Restore each loosened test, or record what forced it](loosened-tests.md) | Leave them | One excuse could have hidden two answers for a cloned caller's ID | Yes |
| [Treat a test that fails on a slow machine as a finding](slow-machines.md) | Blame the machine | Several such failures were faults of the product | Yes |
| [Mend the cause of each test that fails now and then](flaky-tests.md) | Retry, or wait longer | Three of the causes were faults of the product, and one was a deadlock among the tests | Yes |
