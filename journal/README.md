# The journal

Each entry records one design decision: the problem, what was tried, what was chosen, and what we guessed wrongly. An entry describes the code at the commits that it names, so its paths and figures may be old. The line under its title says whether the decision stands today. [The manual](../README.md#documentation) describes the product as it is.

The [bugs](bugs/README.md) and the [records of runs](runs/README.md) have folders of their own. `cases` has the changes made to model testers' scripts.

## Read these first

| Entry | Question |
|---|---|
| [Keeping a pool](keeping-a-pool.md) | How can nonces lie on a disk that may be rolled back? |
| [The trusted core](trusted-core.md) | How little code must be right for no nonce to be reused? |
| [Sign, then vote](votes.md) | How does a retry get the same signature? |
| [Stored before given](stored-before-given.md) | When may a caller be given a signature? |
| [Only proofs are final](only-proofs-are-final.md) | What may be said while parties are away? |
| [The binding](binding.md) | Why FROST3? |
| [The curve](curve-backend.md) | Why arithmetic of our own? |
| [Links](links.md) | Why datagrams with parity? |
| [One log](one-log.md) | How do 30,000 spends a second become durable? |
| [One limit](one-limit.md) | How is overload kept from collapsing the cluster? |
| [The simulator](simulator.md) | How is the real code tested under faults? |
| [The control](control.md) | How do we know that the attacks would work without the protections? |

## Reading the figures

- **V** is the CPU time of one `crypto/ed25519.Verify` on the same machine. A cost in V is usually the whole cluster's, for one signature.
- **The peak** is 30,000 signatures a second from 10,000 sessions, over 60,000 keys.
- **In time** means within 250 ms. [The aims](failover.md#the-aims) for a failure are 99% in time in every ten seconds, and no gap of 300 ms.
- The aims for CPU at the peak were 2.0 V with AVX-512 and 2.7 V with AVX2.
- "Argued" means that the rival was rejected by reasoning, and never built.

Older entries use two words in ways that the manual does not. "Front door" is the public API, and a "seat" there is room for a connection.

## Never reusing a nonce

- [Keep most nonces sealed on disk, with peers as witnesses](keeping-a-pool.md)
- [Put all that safety rests on in one package that distrusts its callers](trusted-core.md)
- [Copy a spend's inputs at the claim](planted-outside.md)
- [The coordinator's fingerprints guard against a clone with a fault](clones-and-faults.md)
- [A block carries its owner's MAC for each peer](lease-titles.md)
- [Send an unsynced receipt after 10 ms, and release on two synced](slow-disk.md)
- [Write one journal page for whatever arrived during the last write](spend-journal.md). Stands? Yes, by way of [one log](one-log.md).
- [Give a party's host no traceback at all](tracebacks.md)

## One signature for each request ID

- [Sign, then vote](votes.md)
- [Releasing a share is the vote](request-ids.md). Stands? No. [Seats vote](votes.md).
- [A caller numbers its tries, and a later one replaces the earlier](tries.md). Stands? No. [Seats vote](votes.md).
- [A caller keeps its signature until the parties are known to have it](custody.md). Stands? In part. [Acknowledgements](stored-before-given.md) replaced its sample and its marks for strays.
- [Give no signature until two parties have synced it](stored-before-given.md)
- [Four seats ratify a signature before it is published](ratifying.md). Stands? No. [Seats vote](votes.md).
- [One function gives every final answer about a request ID](one-ruling.md). Stands? Yes, but [proofs](only-proofs-are-final.md) replaced its waits.
- [Only proofs are final, and doubt is a prompt `retry`](only-proofs-are-final.md)
- [A job gives up an ID in doubt, and stores that before it cancels](jobs-in-doubt.md)
- [One question says what a client may do with a key and a path](may-this-client-sign.md)
- [The TypeScript and Python packages sign only jobs](packages.md)
- [A client's call has one span of time, and its batches take turns](one-span-for-a-call.md)
- [Members rebuild a signature that nobody published](orphans.md). Stands? No. [Signers ask for the result](votes-at-the-seat.md).
- [Verify a published signature only when it is disputed](invalid-results.md). Stands? Yes, but no share is kept beside it.
- [A caller only sends its ID again](votes-callers.md)
- [A seat votes for a batch at a time, and signers see to the result](votes-at-the-seat.md)
- [Close a name whose doubt would last, and keep narrowed ballots](closing-names.md)
- [Why votes recovered slowly on real processes](votes-recover.md)
- [The packages gather concurrent calls](gathering-calls.md)
- [Members rebuild a signature that nobody published](orphans.md)
- [Verify a published signature only when it is disputed](invalid-results.md)
- [A final refusal takes four parties' word](refusals.md). Stands? Yes, and [tries](tries.md) added `message_needed`.
- [Store results in logs of our own](result-store.md)
- [Only a few parties read an old signature](old-ids.md)
- [Closed stamps are catalogued on disk](closed-stamps.md)
- [One log for the journal and the results of all stamps](one-log.md)
- [A party pulls the signatures that it lacks, by comparing each stamp with each peer](copying-signatures.md)
- [Delete nothing that was confirmed: a full party refuses](nothing-deleted-for-room.md)
- [Close stamps early when their results fill the disk](full-results.md). Stands? No.
- [The client that fills the room pays for it, or is refused](paying-for-room.md). Stands? No.
- [A client pays for room with its own signatures, and only for what it adds](debts-for-room.md). Stands? No.
- [A party does not start without its volumes](missed-mounts.md)
- [Give each of Vault's calls a new ID](transit-and-jobs.md). Stands? No. Vault's API now needs a job store.
- [A gateway keeps jobs in a database, with two shared commits for each](jobs-at-the-gateway.md)

## Keys and trust

- [One proof of possession for each key](key-generation.md)
- [Deal keys ahead of time under load](key-generation.md#keys-dealt-ahead)
- [A key is unconfirmed, confirmed or void](one-key-for-a-label.md)
- [Unconfirmed rivals are ordered by ballots that all seven sign](label-ballots.md)
- [Take no empty disk for a new cluster, and restore only what was confirmed](empty-disks.md)
- [A request names a parent key and a path](derived-keys.md)
- [Fix the Unicode version of paths](derived-keys.md#unicode-versions)
- [Taproot: one FROST for two curves, on arithmetic of our own](taproot.md)
- [A successor is a plain new cluster](succession.md)
- [Each guard of a revision or succession takes a quorum's word, and a stale successor is refused](whose-word.md)
- [A successor obeys what its predecessor revokes](revocations-across-epochs.md)
- [Every operator allows the exact list of an import](importing-keys.md)
- [Operators deal an export, and running parties never do](exporting-keys.md)
- [Parties certify a freeze, and the certificate is the record](freezing-keys.md)
- [A coordinator keeps one memo for all epochs, and a party serves it only once it has that](facts.md)
- [Facts come before requests, from every link](facts-before-requests.md)
- [A freeze's mark is chosen before its first try](identity-of-freezes.md)
- [One package asks several parties](asking-several-parties.md)
- [A call about freezes waits for its answer](waiting-for-freezes.md)
- [Pin the cluster's ID in the party's secret](setup-and-policy.md)
- [Six commands for each operator](six-commands.md)
- [Parties pass on every operator's policy](revocation.md). Stands? Yes, as part of the next row.
- [Relay all signed files, and have commands ask the parties](signed-state.md)
- [Fail a command that has no evidence, and let coordinators and backups notice lost disks](no-evidence.md)
- [Prevent the harms that the manual warned of](warnings.md)
- [Fix each fault that the manual excused, or say why it stays](caveats.md)
- [A successor signs on any sign of its handover's end, and makes keys only with all that it brought](damaged-backups.md)
- [Pack a backup's transcripts, and sort on disk](streaming-backups.md)
- [A client approves with a MAC for each party](approval-tags.md)
- [Count the keys' memory, and make no more once it is full](key-memory.md). Stands? Only for keys that cannot leave RAM.
- [Keep keys in sealed, sorted segments beside the logs](keys-on-disk.md)
- [A second client can hold a veto](second-approver.md)
- [An approval covers a job, by a mark in its request IDs](approving-jobs.md)
- [A credential covers one call](credentials.md)
- [An audit sorts on disk](sorted-audits.md)
- [Only one named series of exports frees audit records](whole-audits.md)
- [Search the signed exports, and record events without waiting](audit-find.md)
- [Two commands of the operator's seal a party's secret](sealed-secret.md)

## Speed

- [FROST3 by default](binding.md). Stands? Yes. Both can be chosen.
- [Curve arithmetic of our own, on vectors](curve-backend.md). Stands? Yes for points. Scalars went back to the library.
- [Keep the path from a batch to its signatures, and repeat less work in it](spend-path.md)
- [Use the standard library's AES](cpu.md#our-own-aes-code-built-and-removed)
- [All coordinators send on one beat of the clock](batching.md)
- [Replicate a batch as one group, and hurry only what a caller waits for](spreading-results.md)
- [Commit a beat's sums with the last, and trickle checkpoints](two-commits-a-beat.md)
- [A quiet coordinator waits for company, unless its callers wait for it](quiet-cluster.md)
- [Whoever finds the state machine free runs every waiting step](the-turn.md)
- [Where the time goes](where-the-time-goes.md)
- [One loop wakes for all datagrams and timers](wakes.md)
- [A quiet cluster's batches keep to the beat, and wait for one another](counting-the-work.md)
- [Acknowledgements and a few results ride with batches, and a whole packet needs no marks](fewer-packets.md)
- [A stream of many small batches is paced](gateway-cpu.md)
- [A crowd of busy streams sends every second period](gateway-cpu.md#a-crowd-of-clients)
- [A seat keeps its names by batch](names-by-batch.md)
- [Send four points in five coordinates, and results by reference](bytes.md)
- [Write the journal directly over zeros](disk-writes.md). Stands? Yes, for [the log](one-log.md) in front of it.
- [Keep within the cgroup's memory, and refuse too little](reading-the-machine.md)

## Networks, failures and overload

- [Frames of our own between nodes](transport.md)
- [Datagrams with parity](links.md). Stands? Yes. The next row replaced its way back to TCP.
- [Choose UDP or TCP by trial, and spread TCP over many connections](tcp.md)
- [Tell a path's own loss from a full queue's by its pattern](two-kinds-of-loss.md)
- [One rate controls the load, and recovery gives way to it](one-controller.md). Stands? In part. [One limit](one-limit.md) replaced its window.
- [A window on what is with the parties](controllers.md). Stands? In part. The row above replaced its rules.
- [Ask about a likely repeat before spending nonces on it](overload.md). Stands? Yes, but it now [asks every party](tries.md).
- [Share a surge out before any queue is reported, and do not hedge it](surge.md)
- [A heavy load goes to the near lanes first](near-lanes-first.md)
- [In a burst, serve the newest first, pace the window, and put off idle leases](bursts.md)
- [Hedge when a heartbeat is overdue and other links are punctual](failover.md#noticing-that-parties-have-failed)
- [Scout all lanes at once when parties withhold](scouts.md)
- [One judge says which party is late](judge.md). Stands? Yes, and the next row took that case to 99.4%.
- [Beat twice as often, and count only a true silence](failing-sooner.md)
- [Keep calls at their gateway when all gateways suffer](staying-home.md)
- [Pace all the work of recovery](recovery-load.md). Stands? Yes, but it was [only half of the cause](staying-home.md).
- [Reach a distant standby through many connections](failover.md#a-distant-standby)
- [Hold the SDK's retries back by turns](failover.md#retries). Stands? No. See the next row.
- [Pay for retries and moves from one budget](sdk-calls.md#holding-back)
- [Move a call on silence, or on its coordinator's own word](sdk-calls.md#when-a-call-moves)
- [All but urgent refill shares one budget](failover.md#restocking)
- [Lease idle lanes slowly when machines return](failover.md#when-three-machines-come-back)
- [Send a failover's backlog in parts, on all threads](three-failures.md)
- [Meet a failover with all threads, an open window and parity](failover-backlog.md)
- [Where most parties stall, allow each 48 ms](usual-stalls.md)
- [A standby must speak before calls move to it](unproven-standbys.md)
- [A silence is judged by the stalls before it](unlike-a-stall.md)
- [Get the far site back to its own lane when machines return](returns.md)
- [Refill and copying slow down while batches are delayed](recovery-gives-way.md)
- [Many coordinators share a handful's leases, rest, and take turns](many-coordinators.md)
- [An idle gateway dozes](quiet-gateways.md)
- [A crowd of gateways takes turns, and rests between them](rounds.md)
- [Link twins through the two lowest cells and a ring](many-cells.md)
- [Lease a standby cell's lanes only on need](cells.md)

## The public API

- [Split one port between grpc-go and HTTP/1.1](public-api.md)
- [Keep our HTTP/1.1 loop and listener](own-http1.md)
- [Trim the door's passes and hand-offs](door-cpu.md)
- [A party's small heap may grow by 256 MiB between collections](party-garbage.md)
- [Keep grpc-go's HTTP/2](front-door.md#no-goroutine-for-a-connection)
- [Verify one signature at a time in the SDK](public-api.md#why-the-sdk-verifies-one-signature-at-a-time). Stands? No. See the next row.
- [Verify in batches, with hints from the coordinator](sdk-calls.md#the-callers-cpu)
- [Keep a job's state in one transaction](job-store.md)
- [Keep the file of jobs in SQLite, with a chain of checksums](job-file.md)
- [The parties witness the job store, in a poll beside the spend](job-witness.md)
- [Keep open and ended jobs apart, in one table with the marks](job-store-layout.md)
- [Settle every answer about a job, and give every job a twin](job-outcomes.md)
- [The parties witness `sqlstore` too](witnessing-sqlstore.md)
- [List jobs from an index, and read them as lookups do](listing-jobs.md)
- [Time each call by stage, for the histograms, its reply and the log](stages.md)
- [Jobs take their steps together, within a window](faster-jobs.md)
- [Where a job's time goes, and a window that goes by all of it](where-jobs-wait.md)
- [Jobs across sites: one trip less, and the limit that distance sets](jobs-across-sites.md)
- [An empty value is refused](api-input.md)
- [A token must look random](tokens.md)
- [A balancer's checks use no TLS](balancer.md)
- [Each of the balancer's backends checks what its calls need](balancer-checks.md)
- [400 connections from the balancer to each gateway](balancer.md#the-collapse-was-the-configurations)
- [A client's rate limit takes a batch whole, on credit](gateway-clients.md)
- [The Solana worker reads every block before it pays again](solana-proof.md)

## Testing

- [Simulate the real code from a seed](simulator.md)
- [Simulate whole coordinators, cells and epochs, from scripts](sagas.md)
- [Run the gate's jobs side by side](gate.md)
- [Judge each timing case over ten seeds](ten-seeds.md)
- [Each attack must rob a build that lacks one protection](control.md)
- [Make the safety workloads race for the same nonces](races.md)
- [The harness keeps 16 bytes for each commitment](harness.md)
- [The harness carries real packets](network-harness.md)
- [The harness judges after the load](lighter-harness.md)
- [The harness explains misses from its links, and puts callers at sites](honest-harness.md)
- [The harness's sessions find failures for themselves](measuring-sticks.md)
- [The harness's links have a process of their own](links-apart.md)
- [The harness stalls single threads, to imitate a shared host](slack.md)
- [A check excuses only what the manual does](excuses.md)
- [Restore each loosened test, or record what forced it](loosened-tests.md)
- [Treat a test that fails on a slow machine as a finding](slow-machines.md)
- [Mend the cause of each test that fails now and then](flaky-tests.md)
- [Say each fact of the manual in one place](shorter-manual.md)
