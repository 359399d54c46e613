# The journal

Each entry records one design decision: the problem, what was tried, what was chosen, and what we guessed wrongly. An entry describes the code at the commits that it names, so its paths and figures may be old. [The manual](../README.md#documentation) describes the product as it is.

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
| [Write one journal page for whatever arrived during the last write](spend-journal.md) | A sync for each spend | 0.55 ms for 1,000 spends, and 0.16 ms for one | Yes |
| [Give a party's host no traceback at all](tracebacks.md) | Remove only the profiles | A profile showed part of the key of 75 nonce blocks in 1,500, and a crash prints the same | Yes |

## One signature for each request ID

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [Releasing a share is the vote](request-ids.md) | Paxos on the signature | Paxos adds 20 to 50 ms, and had the higher median in all 15 pairs of runs | Yes |
| [A caller numbers its tries, and a later one replaces the earlier](tries.md) | Wait for the first try, and take it over | Each triple failure left 120 to 390 requests in doubt | Yes |
| [A caller keeps its signature until the parties are known to have it](custody.md) | Keep it for a second | A late acknowledgement and one restart lost a signature that had been returned | Yes, but [acknowledgements](stored-before-given.md) replaced its sample |
| [One function gives every final answer about a request ID](one-ruling.md) | Each kind of call judges for itself | Testers found twelve answers that came too soon or never | Yes, but [proofs](only-proofs-are-final.md) replaced its waits |
| [Only proofs are final, and doubt is a prompt `retry`](only-proofs-are-final.md) | Wait 30 s for parties that are away, and then guess | The guess was taken back for 101 of 35,630 IDs | Yes |
| [A job gives up an ID in doubt, and stores that before it cancels](jobs-in-doubt.md) | Replace any ID that is cancelled | Argued: a cancel by hand would be followed by a signature | Yes |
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
| [Give each of Vault's calls a new ID](transit-and-jobs.md) | Derive the ID from the message | Argued: that would repeat only while one stamp is open | Only with no job store |
| [A gateway keeps jobs in a database, with two shared commits for each](jobs-at-the-gateway.md) | One transaction for each write; sign first, and commit once | The first stored 3,760 jobs a second, against 48,000. The second could not prove `never_signed`. |

## Keys and trust

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [One proof of possession for each key](key-generation.md) | One for each dealing | It costs 5.9 V a key against 2.9, but no proof of FROST covers the cheaper one | Yes |
| [Deal keys ahead of time under load](key-generation.md#keys-dealt-ahead) | Deal for each call | Two runs of three then met the aim of 2,000 single keys a second | Yes |
| [A key is unconfirmed, confirmed or void](one-key-for-a-label.md) | The lower ID takes the label | 9 of 12 labels moved when a removed cell came back | Yes |
| [Unconfirmed rivals are ordered by ballots that all seven sign](label-ballots.md) | Each party stamps a run with the present revision | A model with liars gives a label two keys without the signatures | Yes |
| [A request names a parent key and a path](derived-keys.md) | It names the child | Argued: every client would pay a base multiplication for each request | Yes |
| [Fix the Unicode version of paths](derived-keys.md#unicode-versions) | Refuse paths that change between versions | Argued: that would lock their funds | Yes |
| [A successor is a plain new cluster](succession.md) | One process holds both epochs' secrets | Argued. 60,000 keys moved in 2.7 s at the peak, with no request late. | Yes |
| [Every operator allows the exact list of an import](importing-keys.md) | A client's right to import | Argued: one stolen token could give labels keys that it knows. 60,000 keys come in within 15 s. | Yes |
| [Operators deal an export, and running parties never do](exporting-keys.md) | A courier, as in a succession | Argued: no message can then make a party give shares away. Reading the rule first found seven flaws. | Yes |
| [Parties certify a freeze, and the certificate is the record](freezing-keys.md) | The owner signs it | Argued: nobody can tell when an owner signed. A million frozen paths add 1 to 2% to the parties' CPU. | Yes |
| [Pin the cluster's ID in the party's secret](setup-and-policy.md) | Trust any manifest that the operator signed | Argued: a host could choose its own witnesses | Yes |
| [Parties pass on every operator's policy](revocation.md) | Each sends only its own | One host undid a revocation, and 10 of 10 requests were signed | Yes, as part of the next row |
| [Relay all signed files, and have commands ask the parties](signed-state.md) | Believe the file at hand | Old files were believed in five places, each with a failing case | Yes |
| [Fail a command that has no evidence, and let coordinators and backups notice lost disks](no-evidence.md) | Pass with a note | After all seven disks were wiped, `backup verify` passed and nothing raised an alarm | Yes |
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
| [Write the journal directly over zeros](disk-writes.md) | Append and sync | 103 µs of CPU for a write, against 277 | Yes |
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
| [An empty value is refused](api-input.md) | It means the default | A worker with an unset variable signed anew on each try | Yes |
| [A balancer's checks use no TLS](balancer.md) | Checks under TLS | With 9,500 connections, none of 160,000 calls was signed | Yes |
| [400 connections from the balancer to each gateway](balancer.md#the-collapse-was-the-configurations) | 2,000 | At 10,000 calls a second, none was in time after a fault; now 99.97% or more | Yes |
| [A client's rate limit takes a batch whole, on credit](gateway-clients.md) | A token bucket that takes the rows that fit | Argued: a batch that is sent again whole would never finish | Yes |

## Testing

| Decision | Rival | What decided it | Stands? |
|---|---|---|---|
| [Simulate the real code from a seed](simulator.md) | A few thousand seeds | 46 of the first 100,000 seeds failed, none on safety | Yes |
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
| [Treat a test that fails on a slow machine as a finding](slow-machines.md) | Blame the machine | Several such failures were faults of the product | Yes |
| [Mend the cause of each test that fails now and then](flaky-tests.md) | Retry, or wait longer | Three of the causes were faults of the product, and one was a deadlock among the tests | Yes |

## Records of runs and reviews

| Entry | Holds |
|---|---|
| [The baseline](baseline.md) | The first version that signed, and another FROST library, for comparison |
| [What the cheaper paths save together](cpu-against-0.5.0.md) | CPU and latency in turns with release 0.5.0 |
| [Measurements](measurements.md) | The runs behind the manual's figures, with those that failed |
| [The runs on one machine](one-machine-runs.md) | The runs behind the manual's page for one machine, with those that failed, and the figures that it held before |
| [Failover runs](failover-runs.md) | The runs behind the decisions on failover |
| [The independent check](independent-check.md), and [its runs](promise-runs.md) | What a checker that shares no code with the harness found, and where it was wrong itself |
| [A review of the cryptography](crypto-review.md) | The faults that a language model found by reading. It is not an outside review. |
| [Operating it](operating.md) | What went wrong when the manual was followed from start to end |
| [Real power losses on seven machines](seven-machines-lose-power.md) | No signature was lost, and 97.4 to 99.0% were in time |

## Mending faults

| Decision |
|---|
| [Take no empty disk for a new cluster, and restore only what was confirmed](empty-disks.md) |
| [Proving that a Solana transaction never landed](solana-proof.md) |
| [Give no signature until two parties have synced it](stored-before-given.md) |
| [Which warnings became safe defaults](warnings.md) |
| [Whose word each guard of a revision or succession has](whose-word.md) |

## Seen once and never traced

The page of each has a fix for its likeliest cause, but nothing shows that this was the cause.

- [Late refusals after four or more parties restarted](bug-rush-of-refill-after-restarts.md)
- [Doubt after a drain on starved cores](bug-starved-drain-leaves-doubt.md)
- [`unknown_key` in a succession under faults](bug-successor-key-called-unknown.md)
- [Lookups that went on getting `retry`](bug-lookup-in-doubt-never-ends.md)

## Bugs

Each entry says who found the bug, its cause, and the test that shows it.

### Open

- [A memory clone can give one request ID two signatures while the other parties are connected](bug-clone-race-signs-twice.md)
- [A caller whose memory is cloned in mid-call can get two signatures](bug-cloned-caller-signs-twice.md)
- [Calls are late for a moment when a coordinator's load leaps](bug-leap-in-load-makes-calls-late.md)
- [A lookup by ID alone gets `message_needed` for a signature that exists](bug-lookup-by-id-needs-four-copies.md)
- [An ID that nobody was given a signature for can end as `outcome_unknown`](bug-unsigned-id-ends-in-doubt.md)
- [The trip that stores a signature makes calls late where the first trip was already long](bug-second-trip-makes-far-calls-late.md)
- [Parties that withhold receipts or shares make calls late](bug-withholding-parties-make-calls-late.md)

### Shown to have no fix

- [Two alarms can be raised although nobody did what they name](bug-alarm-without-a-culprit.md)
- [A memory clone on each side of a split gives one request ID two signatures](bug-clone-and-split-sign-twice.md)
- [A memory clone's TLS connections repeat encryption nonces](bug-clone-repeats-tls-nonces.md)
- [A coordinator can forward a client's streams to another](bug-coordinator-forwards-streams.md)
- [A first cell that is cut off from its own removal leaves later keys out of listings](bug-cut-off-cell-lists-too-few.md)
- [A party that dies of a fatal runtime error leaves only exit status 2](bug-fatal-error-says-nothing.md)
- [A flood of approved requests shortens other callers' stamps and retention](bug-flood-shortens-retention.md)
- [Four old parties that lie or have lost a key can end a handover without it](bug-handover-ends-without-some-keys.md)
- [`SignJob` can sign a job twice after a failover to an asynchronous standby](bug-job-lost-by-asynchronous-failover.md)
- [Making keys can stop until an operator acts](bug-key-creation-stops-for-good.md)
- [Two keys that 0.2.0 made for one label both count as confirmed](bug-label-had-two-keys-before-upgrade.md)
- [A lying party can hide a key from a listing, just after a failover](bug-liar-hides-key-after-failover.md)
- [A broken signer can deny a signature while the other signers are out of reach](bug-lying-signer-denies-signature.md)
- [Under TLS, most callers beyond the room for connections are not told why they cannot connect](bug-no-room-no-refusal-under-tls.md)
- [A restore that is out of date passes for the latest, if nothing newer is left](bug-old-restore-passes-for-latest.md)
- [A host in a restart loop costs the other parties nonces and CPU](bug-restart-loop-burns-nonces.md)
- [A rollback of all seven parties raises no alarm if the coordinators restart too](bug-rollback-of-all-goes-unseen.md)
- [Four parties that are rolled back to before a key call it unknown](bug-rolled-back-quorum-calls-key-unknown.md)
- [The peak is missed when machines get too little CPU](bug-starved-machines-miss-the-peak.md)
- [A stolen admin key can freeze its party's policy, and a host can start a coordinator on an old manifest](bug-stolen-admin-key-or-old-manifest.md)
- [A retry through Vault's Transit API gets a second signature, at a gateway with no job store](bug-transit-retry-signs-again.md)
- [A worker that lists another store's gateway can sign a job twice](bug-unpinned-worker-signs-in-another-store.md)
- [An upgrade across wire versions leaves unsigned IDs in doubt](bug-upgrade-leaves-ids-in-doubt.md)

### Shown to be no bug

- [After a crash, the audit cannot say whether a share was released](bug-audit-leaves-release-unrecorded.md)
- [Can one party block an ID by reporting a false result?](bug-false-result-blocks-an-id.md)
- [Four stalls of early builds were never traced](bug-old-stalls-never-traced.md)
- [`/readyz` can say "too slow" while the coordinator's calls are in time](bug-ready-says-too-slow.md)
- [`status` exits with 0 when a cell cannot sign](bug-status-exits-with-zero.md)
- [A call on a raw stream can go unanswered at a coordinator's planned stop](bug-stream-call-crosses-stop.md)
- [Three leads about disks and `Signer` that break no promise](bug-three-leads-on-disks-and-signers.md)
- [Three leads about keys that were no bugs](bug-three-leads-on-keys.md)

### Fixed

- [A lookup of a call that its caller had abandoned waited about 3 s](bug-abandoned-lookup-waits.md)
- [After all seven parties started on empty directories, a label got a second key](bug-all-disks-lost-label-moves.md)
- [One operator's policy with many approvers stopped all seven parties for seconds, and again at each later change](bug-approver-list-stalls-all-parties.md)
- [One `audit export` as root stopped the timer's exports for good](bug-audit-export-by-root-stops-timer.md)
- [`audit export` signed an empty export while the journal's volume was away](bug-audit-export-without-journal-volume.md)
- [After a party's disk was replaced, the audit missed holes in its exports](bug-audit-gap-hidden-after-new-disk.md)
- [`audit verify` missed a request ID that two derived keys had signed](bug-audit-misses-two-paths.md)
- [A party that had stopped exporting passed `audit verify --strict` with status 3](bug-audit-window-passes-silent-party.md)
- [`policy await` waited for a retired epoch, and gave no way forward](bug-await-asks-retired-epoch.md)
- [`policy await` confirmed a revocation while another epoch could still sign](bug-await-ignores-other-epoch.md)
- [`policy await` left the old epoch out once a retirement was signed](bug-await-trusts-undelivered-retirement.md)
- [One export as root left a backup whose restore was not whole](bug-backup-export-by-root-spoils-restore.md)
- [Behind the shipped HAProxy, a read of one key hung for a minute when a gateway froze](bug-balancer-holds-key-reads-a-minute.md)
- [After one slow call, the shipped HAProxy refused most of every burst for good](bug-balancer-refuses-bursts-for-good.md)
- [The shipped HAProxy answered a stalled request with an HTML page](bug-balancer-timeout-is-html.md)
- [On a busy machine a coordinator stayed on one thread, and collapsed](bug-busy-machine-one-thread.md)
- [A cancel says `outcome_unknown` at once when one of a stamp's last four parties is paused](bug-cancel-gives-up-on-paused-seat.md)
- [A cancel of a removed cell's ID gave an outcome, and the ID was then signed](bug-cancel-in-removed-cell-then-signed.md)
- [`Cancel` stopped at the first `outcome_unknown`, though another coordinator could say `never_signed`](bug-cancel-makes-no-appeal.md)
- [A cancel that raced many copies of its request said `outcome_unknown` for good](bug-cancel-of-repeated-request-in-doubt.md)
- [A cancel that races its request says `outcome_unknown` for an ID that was never signed](bug-cancel-race-ends-in-doubt.md)
- [A cancel says `outcome_unknown` for a signature that is about to be stored](bug-cancel-unknown-just-after-signature.md)
- [A cancel that brought another message said `outcome_unknown`, and the first was then signed](bug-cancel-with-other-message-then-signed.md)
- [Redials that had been cancelled held up the rest of a program's](bug-cancelled-redials-keep-their-place.md)
- [A request is refused as `cancelled`, and the ID is then signed](bug-cancelled-then-signed.md)
- [A changed message is told to go on under a new ID while the original can still be signed](bug-changed-message-told-new-id.md)
- [`CheckLabels` passed a list that `CreateKeys` refused](bug-checklabels-misses-equal-labels.md)
- [After a clash, a restore lost the other labels of a call, or stopped all listing](bug-clash-costs-other-labels.md)
- [After a label clash, a handover needed more than four old parties](bug-clash-stops-handover.md)
- [A clock that went back could make a party divide by zero](bug-clock-back-divides-by-zero.md)
- [A memory clone and one fault in computation could leak a key share](bug-clone-and-fault-leak-a-share.md)
- [`Client.Close` took three seconds just after a coordinator was cut off](bug-close-waits-for-cut-coordinator.md)
- [After a long cut, a coordinator handed out a stamp that had closed](bug-closed-stamp-handed-out.md)
- [A power cut just after a key was confirmed could keep the last disk from refilling its cell](bug-confirmed-lock-counts-as-lost.md)
- [A dishonest coordinator could block a request ID for good](bug-coordinator-blocks-an-id.md)
- [A coordinator ran as the same user as a party on its host](bug-coordinator-shares-partys-user.md)
- [`--count 0100` made 64 keys](bug-count-read-as-octal.md)
- [Killing all nodes lost signatures that callers had been given](bug-crash-forgets-signatures.md)
- [A cursor that was not UTF-8 gave `ErrRetry`](bug-cursor-not-utf8-retried.md)
- [A first cell that was cut off from its own removal called new keys unknown](bug-cut-off-cell-calls-key-unknown.md)
- [A party that was cut off showed a revoked client's signatures to a dishonest coordinator](bug-cut-off-party-serves-revoked-client.md)
- [The runbook's cure for `storage_damaged` dropped audit records, and made the party look rolled back](bug-damaged-journal-cure-forks-the-audit.md)
- [When a worker's machine died, some of its jobs were locked for two hours](bug-dead-worker-locks-its-jobs.md)
- [`--safe-to-restart` said safe for a minute after transcripts were deleted](bug-deleted-transcripts-pass-for-safe.md)
- [When another program took the margin, a party deleted records far below its promised floor](bug-deletes-below-floor.md)
- [`outcome_unknown` is said while the parties that hold the signature deny the request](bug-denying-holder-counts-as-empty.md)
- [`doctor` passed on another party's data directory](bug-doctor-passes-foreign-directory.md)
- [`party drain` passed while the party held the only way to rebuild some signatures](bug-drain-passes-with-orphans.md)
- [A new party that lost its disk early left a successor that listed and made no key](bug-early-lost-disk-strands-successor.md)
- [The command line read `--group ""` as the group `default`](bug-empty-group-is-default.md)
- [The example workers gave two jobs one request ID](bug-example-workers-share-an-id.md)
- [The example workers used a stored value whose directory might not be synced](bug-example-workers-trust-unsynced-link.md)
- [Two exports at once left an index that lacked the newest key](bug-export-at-once-forgets-index-entry.md)
- [An export from a party that had not started since its restore left out the successor](bug-export-drops-restored-successor.md)
- [After a clash, an export to the usual directory forgot which key had the label](bug-export-keeps-stale-rank.md)
- [`backup export` passed in a first cell that was cut off, while the cluster had keys that the backup lacked](bug-export-passes-in-cut-off-cell.md)
- [`backup export` said "that is all" on the word of parties that were all rolled back](bug-export-trusts-rolled-back-quorum.md)
- [`backup export` said "that is all" without a key, if its party had just been cut off or paused](bug-export-vouches-on-stale-word.md)
- [Peers that had copied a stale restore undid a failed one](bug-failed-restore-regains-word-from-peers.md)
- [A caller 300 ms from the cluster got almost no signature if it listed two coordinators](bug-far-caller-never-signs.md)
- [Seven distant coordinators that were all flooded shared a cell unevenly](bug-far-floods-share-unevenly.md)
- [One party on a slow link makes every unsigned ID of a closed stamp get `retry`](bug-far-party-blocks-final-answer.md)
- [A party over 400 ms away never got a seat, though the manual allows 700 ms](bug-far-party-never-seated.md)
- [Under `GODEBUG=fips140=only`, a sound manifest was said to have an unusable key](bug-fips-only-blames-manifest.md)
- [In a cluster whose first cell was not number 0, lost disks stopped listing and creating](bug-first-cell-not-zero-never-refills.md)
- [A coordinator that signed IDs of another's stamps stopped signing once `names_memory` was full](bug-foreign-stamps-bar-coordinator.md)
- [Under a fork, `outcome_unknown` is said of a signature that is rebuilt seconds later](bug-fork-passes-for-ended-signer.md)
- [A forked party lets an ID be signed after its cancel said `outcome_unknown`](bug-fork-signs-after-cancel.md)
- [A full coordinator closed gRPC connections without a word, and so cut calls off](bug-full-coordinator-cuts-calls-off.md)
- [After a rescue, a signed ID got `outcome_unknown` at a coordinator that was a moment behind](bug-further-successor-id-outcome-unknown.md)
- [A hand-over of another ID's signature, during a signing, gives one ID two signatures](bug-hand-over-race-gives-two-signatures.md)
- [A hand-over gives a `never_signed` ID a signature that was made under another ID](bug-hand-over-takes-another-ids-signature.md)
- [`succession run` succeeded for a successor that could list and make no key](bug-handover-ends-in-blank-successor.md)
- [`succession run` waited for ever for an old cell that had been removed](bug-handover-stuck-after-old-cell-removed.md)
- [10,000 JSON or gRPC callers seemed to collapse a busy coordinator, and the harness was to blame](bug-harness-caps-calls-of-a-crowd.md)
- [A `HEAD` with a gRPC content type got a body, which broke other callers' requests behind a proxy](bug-head-reply-has-body.md)
- [A gRPC health watch over HTTP/1.1 was never ended, so the coordinator's memory grew without bound](bug-health-watch-leaks.md)
- [One address's flood of TLS hellos delayed everyone's new connections](bug-hello-flood-delays-others.md)
- [Some hex messages of 16 characters or more were signed as base64](bug-hex-message-signed-as-base64.md)
- [A hung disk raised no alarm while it hung](bug-hung-disk-no-alarm.md)
- [While its disk hung, a party grew far past `memory`](bug-hung-disk-outgrows-memory.md)
- [A hung `keys/` stopped all making of keys, and raised no alarm](bug-hung-keys-volume-no-alarm.md)
- [An `Idempotency-Key` that ended in a quotation mark named another ID](bug-idempotency-key-loses-quote.md)
- [An interrupted restore left a party sure that it had every key](bug-interrupted-restore-keeps-word.md)
- [A dishonest coordinator's invalid result outlasted the shares of the real one](bug-invalid-result-outlasts-shares.md)
- [The job table's index depended on the C library's order of text](bug-job-column-collation.md)
- [`SignJob` gave a job two signatures after failover to a synchronous standby](bug-job-commit-cancelled-before-standby.md)
- [In a database that is not UTF8, two drivers gave one job two signatures](bug-job-name-depends-on-driver.md)
- [A party went on syncing into a journal file that had been deleted or replaced](bug-journal-deleted-while-running.md)
- [A party behind a thin link never finishes copying the keys](bug-key-catch-up-livelock.md)
- [A few listings at once stalled all signing at the coordinator](bug-key-listings-stall-signing.md)
- [The core signed with whatever key share it was handed](bug-key-share-unchecked.md)
- [A confirmed key could not be found or listed with six parties up](bug-key-unreadable-with-six-up.md)
- [A party that was killed in its first moments lost its `first-start` mark](bug-kill-at-first-start-loses-mark.md)
- [`outcome_unknown` came at once while a signature's only holders were restarting](bug-killed-holders-not-awaited.md)
- [A batch with many unknown labels was answered after more than a second](bug-label-batch-hangs.md)
- [Each token had a label cache of its own, outside the memory limit](bug-label-caches-pass-memory.md)
- [A returned key lost its label to a stranded one, after three failovers](bug-label-moves-after-three-failovers.md)
- [A label can move if the cell that chose its key is down for two revisions](bug-label-moves-when-proposal-misses-revision.md)
- [A label moved after the second cell had shown a key that the first had only proposed](bug-label-moves-when-second-cell-shows-first.md)
- [Labels were overwritten past 4 GiB of label text](bug-label-text-wraps.md)
- [A labels file with a narrow no-break space or a word joiner made a second key for what reads as one label](bug-labels-file-takes-invisible-spaces.md)
- [A lane's count of blocks could wrap](bug-lane-serials-wrap.md)
- [A party's bound on large replies watched the wrong connection](bug-large-findings-pass-their-bound.md)
- [A burst of lookups of large messages cut the coordinator off from its parties](bug-large-lookups-break-links.md)
- [Steady lookups of large messages filled a thin link with answers that came too late](bug-large-lookups-collapse.md)
- [Lookups of large messages made a coordinator behind 100 Mbit/s lose its parties](bug-large-lookups-silence-parties.md)
- [Over a thin uplink, the SDK sent a large message to and fro until its time was up](bug-large-message-bounces-between-coordinators.md)
- [A party behind a thin link did not finish fetching large policies](bug-large-policy-thin-link.md)
- [A repeat was told `outcome_unknown`, and the signature was handed over later](bug-late-hand-over-follows-doubt.md)
- [With too few parties, a listing was refused only after 5 s, and a batch by label after 1.8 s](bug-late-refusals-about-keys.md)
- [With two cells that were both added later, one restored party was not enough](bug-later-cells-need-four-restores.md)
- [A lying party can have a stranded key confirmed, after cells have died while making keys](bug-liar-confirms-stranded-key.md)
- [One lying party could give a label to a key that was never confirmed](bug-liar-revives-void-key.md)
- [One lying party can have a request refused as `cancelled`, though nobody cancelled it](bug-liar-says-cancelled.md)
- [Listing keys failed over a 50 Mbit/s link if two coordinators were listed](bug-listing-abandoned-on-ordinary-link.md)
- [A listing of 10,000 keys failed at a coordinator behind a thin link](bug-listing-never-fits-thin-link.md)
- [After a failover, listings left out a key that a create had returned](bug-listing-omits-key-after-failover.md)
- [After two creates are cut short, listings stop until that create is repeated](bug-lock-and-stranded-key-stop-listing.md)
- [After a coordinator's pause of over 30 s, a party that was paused for 3 s passed for ended](bug-long-pause-spends-the-wait.md)
- [A `stamp_life` of over 2 h 51 min was accepted, and not kept](bug-long-stamp-life-not-kept.md)
- [A lookup by ID got `message_needed` though four parties had the signature, and one its message](bug-lookup-by-id-fails-after-power-cut.md)
- [One client's lookups stopped all signing at a coordinator](bug-lookup-flood-shuts-others-out.md)
- [A lookup of an ID in doubt gets `retry` until its stamp closes](bug-lookup-in-doubt-never-ends.md)
- [A lookup by ID that races the signature gets `message_needed`](bug-lookup-races-publication.md)
- [`message_needed` is taken back when a late publication reaches open seats](bug-message-needed-taken-back.md)
- [Lookups of old results could take every thread for disk work, ahead of the journal](bug-lookups-take-every-disk-thread.md)
- [An ID whose key only an absent party had got a plain `retry` for ever](bug-lost-key-retries-without-doubt.md)
- [The manual's cure for a lost policy switched a disabled key back on, and lifted the second approver](bug-lost-policy-lifts-guards.md)
- [With the transcripts lost at all seven parties, nothing said so](bug-lost-transcripts-no-alarm.md)
- [A returned signature was lost when its stamp closed while one of its signers was out of reach](bug-lost-without-any-restart.md)
- [A lookup was told that a message is no longer kept, while a signer had it](bug-message-dropped-while-a-member-has-it.md)
- [Operators who differed on two groups stopped a client's listings](bug-mixed-policies-block-sdk-listing.md)
- [Moving a token between two clients' files shut the second client out for good](bug-moved-token-kills-file.md)
- [A cancel says `never_signed`, and its repeat says `outcome_unknown`](bug-never-signed-turns-unknown.md)
- [A coordinator that lacked a new cell said `outcome_unknown` of its signed IDs](bug-new-cell-id-outcome-unknown.md)
- [A coordinator that only the successor lists answered old IDs with `outcome_unknown`](bug-new-coordinator-old-ids-outcome-unknown.md)
- [With `--offline`, operators whose copies were stale could sign a rival revision](bug-offline-signers-sign-rivals.md)
- [A coordinator's restart lost an old cell that was added after the successor's draft](bug-old-cell-forgotten-on-restart.md)
- [After step 5 of a succession, the revocation commands failed for the old epoch, which still signs](bug-old-epoch-revocation-cannot-be-awaited.md)
- [Retrying a batch of old IDs froze the coordinator for up to 24 s](bug-old-ids-hang-coordinator.md)
- [During a handover from two cells, a listing left out keys that the one before it had returned](bug-old-listing-omits-late-key.md)
- [After a handover, the old epoch's second cell could go on to make keys](bug-old-second-cell-never-closes.md)
- [A coordinator could hide that a stored key is disabled, by repeating old vouchers](bug-old-vouchers-hide-a-disabled-key.md)
- [An oversized batch on a stream sometimes got gRPC's own error](bug-oversized-batch-gets-no-code.md)
- [After restarts, a later cell's own stranded key stops its listings](bug-own-stranded-key-stops-listing.md)
- [An ID that was padded with spaces got a second signature](bug-padded-id-signs-twice.md)
- [A coordinator's uplink with a short queue could stay full after it had been too thin](bug-full-uplink-never-recovers.md)
- [Calls were late when links began to lose many packets](bug-lossy-udp-makes-calls-late.md)
- [After a thin spell, parity kept a coordinator's uplink full](bug-parity-keeps-uplink-full.md)
- [After a coordinator's pause, a paused seat passed for one that had ended](bug-paused-seat-passes-for-ended.md)
- [With `lib/pq`, a worker that was paused still locked a job](bug-paused-worker-locks-job.md)
- [A planned stop lost returned signatures while a fellow signer was frozen](bug-planned-stop-loses-orphans.md)
- [With `lib/pq` behind PgBouncer, one cancelled `SignJob` made other processes' jobs fail](bug-pooler-keeps-cancelled-statement.md)
- [A file that a power cut had left blank raised `storage_damaged` a day later](bug-power-cut-false-damage-later.md)
- [A power cut could bring back the mark of a restore](bug-power-cut-revives-restored-mark.md)
- [A signature whose ID was raced by another message was not stored by every party](bug-raced-result-has-few-copies.md)
- [A damaged page of signatures raised no alarm, even when a request needed it](bug-read-damage-no-alarm.md)
- [One failed read at a party's start made it invent a successor](bug-read-error-invents-successor.md)
- [An empty first cell whose second cell was removed gave confirmed labels new keys](bug-rebuilt-first-cell-makes-second-key.md)
- [A first cell that was rebuilt listed without a key that a create had returned](bug-rebuilt-first-cell-omits-key.md)
- [A party with the least `memory` outgrew it on a sound disk](bug-recent-ring-outgrows-memory.md)
- [Refusals that reached no cell were not counted, so no alert fired for them](bug-refusals-not-counted-no-page.md)
- [A first cell that ran without its volumes moved labels once they were mounted](bug-remounted-cell-moves-labels.md)
- [A removed cell would not start on the latest manifest](bug-removed-cell-cannot-start.md)
- [A removed cell went on giving stamps while no listed cell could sign](bug-removed-cell-gives-stamps.md)
- [A removed cell passed an empty one for whole, and a label got a second key](bug-removed-cell-refills-with-stale-keys.md)
- [A removed cell's stranded key kept an old backup from bringing the cluster back](bug-removed-cell-stops-old-restore.md)
- [A coordinator that was removed during a succession came back, and signed](bug-removed-coordinator-returns-in-successor.md)
- [A gateway that the successor had removed signed again in the old epoch](bug-removed-gateway-signs-in-old-epoch.md)
- [A removed token signed new messages for up to ten seconds, on calls whose headers had come earlier](bug-removed-token-still-signs.md)
- [A repeated flag was silently dropped, so `policy await` confirmed a revocation that was not made](bug-repeated-flag-revokes-less.md)
- [A party filled its own volume with its reserve, and then signed nothing](bug-reserve-fills-volume.md)
- [Holders whose links to a coordinator were reset passed for ended](bug-reset-holders-pass-for-ended.md)
- [A stream that was refused in mid-upload could be reset before it was told why](bug-reset-overtakes-refusal.md)
- [A seat whose connections were all reset passes for ended](bug-reset-seat-passes-for-ended.md)
- [A coordinator's restart sent new IDs back to the old epoch, and the retirement lost their signatures](bug-restart-stamps-old-epoch.md)
- [A restore onto a data directory of 0.2.0 made every label unusable until all seven parties were up](bug-restore-before-upgrade-unconfirms-keys.md)
- [A restore confirmed keys that a dead cell had stranded, and moved confirmed labels](bug-restore-confirms-stranded-keys.md)
- [Restoring a backup to one party made void keys confirmed everywhere](bug-restore-confirms-void-keys.md)
- [`backup restore --keys` took a backup that lacked some of those keys for whole](bug-restore-ignores-missing-keys.md)
- [After a restore to a party of a third cell, labels got second keys](bug-restore-in-third-cell.md)
- [A restore that failed left standing an earlier one's word that the party had every key](bug-restore-keeps-earlier-word.md)
- [Restoring a backup to one party moved confirmed labels to void keys](bug-restore-moves-label.md)
- [Once the first cell had been replaced, a restore needed the same four parties in both cells](bug-restore-needs-same-four-twins.md)
- [With two cells, a cell that was restored alone found no label](bug-restore-one-cell-of-two.md)
- [A restore that was interrupted and run again left labels and listings at `retry` for good](bug-restore-run-twice-leaves-keys-unconfirmed.md)
- [A restore did nothing for a party whose host had an old manifest](bug-restore-uses-stale-manifest.md)
- [An old epoch that was restored forgot its successor, and a label got two keys](bug-restored-old-epoch-forgets-successor.md)
- [A party that could not write its results signed on, and said that all was well](bug-results-unwritable-no-alarm.md)
- [`succession check` allowed the retirement although the successor's second cell had never run](bug-retire-check-ignores-new-second-cell.md)
- [`succession check` allowed the retirement while the old epoch's second cell was signing](bug-retire-check-ignores-other-cells.md)
- [With a void key in the old epoch, `succession check` could never pass](bug-retire-check-never-passes-with-void-keys.md)
- [An unsigned ID got `retry` for as long as parties came and went](bug-retry-never-ends-while-parties-come-and-go.md)
- [A revocation in the old epoch, after the new policies were made, was not carried over](bug-revocation-not-carried-over.md)
- [After four operators denied a group, one party being down stopped the client's listings and turned `denied` into `retry`](bug-revoked-group-blocks-listing.md)
- [Two `manifest sign` commands at once each signed a rival revision](bug-rival-revisions-at-once.md)
- [Two rival revisions gave a label a second key](bug-rival-revisions-second-key.md)
- [Given the cluster's URL, operators signed two revisions of one number](bug-rival-revisions-with-url.md)
- [Two client processes that stored rival successors at once could hide one](bug-rivals-stored-at-once.md)
- [A coordinator that ran through a rollback called a key unknown, unless it had heard all four parties](bug-rollback-doubt-needs-all-four-heard.md)
- [Three parties that returned set off a rush of refill, which made calls late](bug-rush-of-refill-after-restarts.md)
- [A few lost batches made over one call in a hundred late](bug-lost-batches-make-calls-late.md)
- [During a succession, `--safe-to-restart` passed for an old party that was one of the last four](bug-safe-to-restart-ignores-old-epoch.md)
- [SDK calls ran far past their deadline in a program that called faster than its cores could serve](bug-sdk-calls-overrun-deadline.md)
- [With the first name server silent, the SDK never connected](bug-sdk-first-name-server-dead.md)
- [After a stall of two seconds, an SDK client's thin uplink stayed jammed](bug-sdk-long-stall-never-recovers.md)
- [After its round trip grew, a quiet SDK client left every coordinator just before the answer came](bug-sdk-stops-signing-after-reroute.md)
- [After a second's outage, an SDK client whose uplink was two thirds full never signed again](bug-sdk-uplink-never-recovers.md)
- [Ordinary policy commands did without a client's approver, and did not say so](bug-second-approver-replaces-first.md)
- [A setting in two letter cases took its last value](bug-setting-twice-in-other-case.md)
- [`sqlstore` read digits in a standby's name as the number of standbys](bug-standby-name-read-as-count.md)
- [After one short cut, `/readyz` failed for five seconds while calls were quick](bug-one-cut-keeps-gateway-out.md)
- [A gRPC reply that was dropped unread came out as `INTERNAL`](bug-dropped-reply-is-internal.md)
- [Replies about a derived key named neither its path nor the key that verifies](bug-replies-hide-derived-key.md)
- [Starting the Solana approver a second time erased approvals from the running one's ledger](bug-second-approver-start-erases-ledger.md)
- [An empty second cell of a cluster's first revision gave confirmed labels new keys](bug-second-cell-of-first-revision-passes-for-whole.md)
- [A second `party drain` said that the party could be stopped, without looking](bug-second-drain-checks-nothing.md)
- [Operators who signed one draft at once lost signatures](bug-shared-draft-loses-signatures.md)
- [`short_retention` stayed on after `results_quota` was raised](bug-short-retention-outlasts-its-cure.md)
- [A request for an ID that was signed and then cancelled got `cancelled`](bug-signed-id-called-cancelled.md)
- [With `lib/pq`, `SignJob` ignored its deadline while PostgreSQL was silent](bug-signjob-hangs-on-silent-database.md)
- [An export that the quota outran was reported as `rolled-back`](bug-slow-export-looks-rolled-back.md)
- [The Solana approver could not start on a ledger of over 512 MB](bug-solana-ledger-too-large-to-load.md)
- [The Solana worker paid a finished job again once the node had pruned its history](bug-solana-pays-again-after-pruning.md)
- [The Solana worker paid twice when one status came from a node that was behind](bug-solana-pays-twice-behind-a-lagging-node.md)
- [A signature that only one party had was given, if no other could take a copy](bug-sole-copy-is-given.md)
- [Repeats of large requests could crowd the link to a signature's only holder](bug-sole-copy-repeats-crowd-a-link.md)
- [With three slow disks among the last four parties, the second sync made signing uneven](bug-second-sync-slows-slow-disks.md)
- [The guard let a disk go that others waited to copy from](bug-guard-lets-last-copy-go.md)
- [Results that were truncated raised no alarm](bug-emptied-results-no-alarm.md)
- [A party that started before its volume was mounted lost signatures](missed-mounts.md)
- [A journal that was mounted late was overwritten](bug-late-mount-overwrites-journal.md)
- [If a name's first address accepted connections but was not the party, the others were never tried](bug-stale-address-hides-party.md)
- [A `first-start` mark that kept coming back was taken without a word](bug-stale-first-start-mark-unreported.md)
- [Calls stayed late for a moment after one of the last four parties woke](bug-stall-of-last-four-lingers.md)
- [One party in a crash loop made the other six drop signatures that had just been returned](bug-stamp-quota-loses-signatures.md)
- [A HAProxy that was short of CPU collapsed, and did not recover](bug-starved-balancer-never-recovers.md)
- [A drained party that was needed again could be stopped with shares in hand](bug-starved-drain-leaves-doubt.md)
- [The `label_clash` alarm showed a label and its group to anyone who could reach a coordinator](bug-status-shows-label-to-stranger.md)
- [`status` did not say that no key could be made, or which links were broken](bug-status-silent-on-keys-and-links.md)
- [A coordinator that was stopped as it started could end with an error](bug-stop-at-start-ends-in-error.md)
- [A stream was told `stored` for signatures that only one party had](bug-stored-for-refused-key.md)
- [`SignJob` could not return a job's stored signature while the cluster was down](bug-stored-job-needs-stamp.md)
- [One create that was cut short stopped all listing, with all seven parties up](bug-stranded-key-stops-listing-seven-up.md)
- [One create that was cut short stopped all listing while a party was down](bug-stranded-key-stops-listing.md)
- [A stream can call a signature stored before it brings it](bug-stored-comes-before-answer.md)
- [A stranger could write 5 MB a second into a coordinator's log](bug-stranger-fills-log.md)
- [A stranger's bad hand-overs held up every client's real ones](bug-stranger-hand-overs-block-failover.md)
- [A stranger's long request IDs stalled a coordinator](bug-stranger-long-id-stalls-coordinator.md)
- [One call by a stranger took a core of a coordinator for minutes](bug-stranger-successor-burns-cores.md)
- [A successor's backup was useless without one file that holds no key](bug-successor-backup-lacks-ending.md)
- [The old epoch called a key unknown that its successor had confirmed](bug-successor-key-called-unknown.md)
- [For a signed ID with a stray first character, the refusal suggested a new ID](bug-suggested-id-signs-twice.md)
- [Behind a thin link, a restarted coordinator fetches commitments for ever](bug-thin-link-never-recovers.md)
- [The gateway's token was printed by fmt and slog for a `Client`, and by slog's JSON for settings that hold an `Access`](bug-token-printed-by-fmt-and-slog.md)
- [Transit decoded a long list before it counted it, and the gateway outgrew `memory`](bug-transit-long-list-passes-memory.md)
- [Transit took `INPUT` for `input`, and signed its value](bug-transit-reads-names-in-any-case.md)
- [One client's bulk `transit/verify` stopped all signing at its gateway](bug-transit-verify-starves-signing.md)
- [Two revisions that each list a lower cell can stop all making and listing of keys](bug-two-lower-cells-in-two-revisions.md)
- [One revision that listed two lower cells stopped all making and listing of keys](bug-two-lower-cells-stop-keys.md)
- [The TypeScript worker could not sign a message whose base64 reads as hex](bug-typescript-worker-refused-as-hex.md)
- [After a succession, the TypeScript worker could not finish a job that was begun before it](bug-typescript-worker-stuck-after-succession.md)
- [`--unfinished` was accepted after the handover had ended](bug-unfinished-accepted-after-handover.md)
- [`--unfinished` could pass over an epoch that had made keys, or went on to](bug-unfinished-evidence-goes-stale.md)
- [A key that does not exist got `retry` unless the same four parties were up in both of the lowest cells](bug-unknown-key-needs-same-twins.md)
- [A file with 30,000 unknown keys took 18 s or more to refuse](bug-unknown-keys-slow-to-refuse.md)
- [One unknown label made a gateway refuse sound requests by label](bug-unknown-label-refuses-good-rows.md)
- [One client's made-up stamps could shut out IDs of other coordinators' stamps](bug-unknown-stamps-fill-the-book.md)
- [A party crashed when it could not list its results](bug-unlisted-results-crash-party.md)
- [After a failed listing, the next restart deleted that run's signatures](bug-unlisted-results-expire-at-once.md)
- [One failed listing of results/ at a start was never repeated](bug-unlisted-results-for-good.md)
- [gRPC replies that were left unread were in no account and had no deadline](bug-unread-replies-pass-memory.md)
- [`outcome_unknown` is said while the parties that hold the signature are up but not ready](bug-unready-holder-not-awaited.md)
- [During an upgrade from 0.3.0, the SDK could be told that signatures were stored when they were not](bug-upgrade-sample-confirms-batch.md)
- [Vault's `LIST transit/keys` got 503 for ever on an idle gateway with 60,000 keys](bug-vault-list-never-fits.md)
- [`backup verify` passed against a cluster that had lost its keys](bug-verify-passes-though-keys-are-lost.md)
- [`oncesig verify --key ID` said `valid` for a signature by another key](bug-verify-trusts-hex-label.md)
- [Many large calls for vouchers made signing late at other coordinators](bug-vouchers-stall-signing.md)
- [A successor that had lost its disks asked for a second handover, which gave its labels second keys](bug-wiped-successor-told-to-hand-over-again.md)
- [A lookup with the wrong message gets only `retry`](bug-wrong-message-lookup-never-ends.md)
- [A coordinator that had just started handed out a stamp with only four seats](bug-young-coordinator-narrow-stamp.md)
