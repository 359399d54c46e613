# The simulator

**Stands.** The code is in `internal/testing/sim`.

The protocol's present form, with serials, had never been model-checked, and its code had never run under faults. The simulator was built to find out whether it is safe. It found no safety bug in about 20,000 seeds, three bugs that stopped healthy parties from signing, and one way for a coordinator to hurt others.

## Choices

- **Memory clones by replay.** A party's inputs are recorded and fed to a second instance with the same random stream. A deep copy cannot follow the closures in timers and jobs. Replay also tests determinism: the clone must end with as many tasks as its original.
- **Each end of a connection learns of a break by itself.** That is how the transport behaves, and it exposed the first bug below. One shared up or down state would have hidden it.
- **Rare branches are read from traffic and logs.** Counters in the machines would be exact, but they would put test code on the signing path.
- **Healing restarts as little as it can,** since a restart clears the very state that would be stuck.
- **Real curve arithmetic.** The aim was 100 to 150 ms a seed. It measured 270 ms of CPU (4,000 seeds, AVX-512, on a machine at load 100 to 200), so the aim is missed. A profile of 40 seeds has 30% in making commitments and 7% in capturing them: two coordinators lease two blocks from every member of 35 lanes before anything is signed. A toy group would be faster, but the reuse check would then not see the real derivation of nonces.

## Bugs found

| Found by | Cause | Fix |
|---|---|---|
| 2 of the first 2,500 seeds | A coordinator saw a link break, while the parties saw the new connection before they missed the old. It asked for leases from block 0; they had counted on. It caught up at one block a second, so a lane that had carried real load was dry for hours. | Each lease starts above any earlier number (af26d55). |
| The split scenario: 0 of 24 signed on the forked side | Draws started just after witnesses went silent counted as stock for 3 s, so new lanes were not refilled. | A draw later than a round trip and 50 ms no longer counts (ecff370). |
| Two scenarios that duplicate every message | A member refused the second copy of a batch, and the coordinator took that for a refusal of the first. | The copy is ignored (eae9ec3). |
| The grants' naive twin | A claim on no serials left an empty interval, which refused later claims across it. Safe, but wrong. | 3a46827 |

One more of those 2,500 seeds (5-of-9) stalled while a coordinator's lease allowance went to lanes with dead members. It passes with the fixes above and has not come back, but its cause was not pinned down.

## A dishonest coordinator could burn other coordinators' leases

A seat records the serials of all four members (rule 8), but can check only that its own block is leased to the sender. Block names are easy to guess. So a coordinator can spend one of its own blocks at one member, name other members' blocks that are leased to someone else, and have that seat refuse them for ever. It needs no client's approval. In a script that was handed the names, 140 such batches made an honest coordinator take 44 batches for what needs 8, though every request was still signed. A sustained attack was not tried. By reading, made-up panels of birth would also fill a seat and end its lane.

Nothing is reused, and the threat model promises no progress against a coordinator. But rule 15 means to stop one bad host from draining the rest. Recording foreign serials only for admitted names is not enough, since one approved request can be sent again and again. The cure (c865448) is for each lease to carry a MAC from its owner to each other member, over block and coordinator. One way round it remained: 4,096 tiny claims in its own blocks made a seat close its oldest gaps, which held others' blocks. A seat now closes a gap within a block first.

## Does it see anything?

The first 200 seeds all passed, which proved little. Twenty breaks were planted, one at a time. The count is of failing seeds among 100.

| Break | Seeds | Scenario |
|---|---|---|
| A seat grants overlapping claims | 18 | yes |
| A seat records only its own serials | 0 | yes |
| A receipt's MAC is not checked | 10 | yes |
| A receipt's claim is not compared | 2 | yes |
| The draw quorum is one less | 2 | yes |
| A block's seed leaves out its serial | 12 | yes |
| A draw receipt counts twice | 0 | added for it |
| A move keeps refused chunks | 1 | no |
| The holder is ignored | 53 | yes |
| An earlier attempt is admitted | 0 | added for it |
| A name is not bound to its digest | 25 | no |
| A takeover takes no hold | 0 | yes |
| Peers' admissions are ignored | 61 | yes |
| An open attempt counts as dead | 3 | yes |
| Approval is not checked | 42 | yes |
| The aggregate is not verified | 6 | yes |
| A stored result is not verified | 18 | no |
| The deadline is 1.2 s | 31 | yes |
| A seat admits a lane outside the stamp | 0 | no |
| A takeover decides on three replies | 0 | no |

The last two seem to be covered by other checks: a member outside the stamp has no seat and admits nothing, and three seats held make no lane. Four real breaks got past 100 random seeds, so the scenarios are not optional.

## Mistakes in the simulator itself

- Two liars answered each other's false receipts without end, and one run grew to 58 GB. Liars now answer each true receipt once, and a run fails at two million events.
- Two seeds failed the check for an answer within a second, wrongly. One check fired early, because the clock's rate changed after its timer was set. In the other the coordinator's clock had been set back. The check now reads the coordinator's own clock, and excuses a call only while that clock is below a reading that it once had.
- Only 1 seed in 40 had two forks race to move a reserve, too few for a test of 100. A fault now aims at that; it raised the rate only to 1 in 31, and one day an unrelated change reshuffled the 100 seeds so that none reached it. Its fork had mostly started from a disk with no reserve. It now copies the disk as it is, and strikes on top of the random faults: 1 in 11, which 100 seeds miss once in 14,000 changes.
- The demand for final answers failed 1 seed in 5,000, wrongly: a call that was refused within its own submission was never sent again.
- A scenario written for the late draws passed without the fix, and was dropped. The split scenario fails without it.

Two checks still demand more than the manual promises. At 38dcca29 they failed 7 of the 20,000 seeds from 8,100,001, and we left them as they are, since the only excuses at hand are too broad.

- Six seeds, such as 8116854, call a `message_dropped` untrue. In the two that we read, every signer had died within a second or been replaced by a fork of an older disk, so the message was gone. All six pass if a signer whose disk was ever tampered with counts as having lost it.
- Seed 8112743 demands a final answer from three of four parties that were all put back to before the key, while the fourth is down. The coordinator had seen the key, and says `retry`, as rule 31 asks.

## The first 100,000 seeds

A few thousand seeds had passed many times. At 100,000, 46 failed, none of them on safety.

| Seeds | Failure | Cause |
|---|---|---|
| 36 | No progress among liars | A standby coordinator keeps one lane stocked, and kept choosing the one whose members it had convicted. We first blamed the lease allowance, which explained two of the ten seeds that we retried. |
| 5 | A false `rolled_back` | A beat from before a crash arrived after the restart, and looked like a new incarnation with a short journal. Delaying that alarm turned it into a false `forked`. Both now wait for the incarnation to answer a later beat. |
| 3 | No progress within 3 s | A lost fetch of keys was repeated only after 3 s. Giving up sooner let a new cell pass for caught up, so the fetch is now resent instead. |
| 2 | A panic in the simulator | A memory clone replayed its inputs on a healthy disk, where the original had started on a full one. |

After the fixes, seeds 1 to 100,016 all pass at `228ceb4`.

Each fix now has a scenario in `regressions_test.go` that fails without it. Two first drafts passed without their fix. The standby coordinator escaped its liars because, on a fast network, its own retries passed 200 a second and ended the standby; the seeds that failed must have been slow ones. And a restart, meant to give the coordinator an empty lease, refunded the allowance that the scenario had just used up.

## What 100,000 seeds did not find

We then read the protocol code against the rules, and wrote a test for each suspicion before changing anything. Nonce safety held. These did not:

| Rule | What happened | Why no seed saw it |
|---|---|---|
| 19 | A confirmed key was lost, and its label got another, when the first cell was removed ([key-generation.md](key-generation.md)). | There is one cell. |
| 16 | A party given an old disk and policy dealt keys for a client that its operator had revoked. Only spends waited for peers to confirm the policy. | Policies never change. |
| 10 | A host hid a rollback: one beat from a decoy run erased the length that peers remembered. That came in with the fix for false alarms above. A journal that failed to open was never compared at all. | The referee checks that alarms are true, never that one is due. |
| 13 | A likely repeat reached its takeover before the coordinator knew the stamp's seats, and asked nobody, on every retry. | Progress is demanded under new IDs. |
| 13, 15 | One party delayed by 550 ms kept every takeover past its deadline. | The same. |
| 15 | One approval, repeated, earned leases without limit: 1,025 blocks in 1,024 tries, against an allowance of 512. | Nothing counts nonces. |
| 15 | A host in a restart loop drew 42 blocks a restart from each other party's reserve, through leases in the new lanes. | The same. |
| 15 | A peer that kept reconnecting, and never sent its catalog, stopped listings at parties that had started since. | Nobody lists keys. |
| 14, 15 | One coordinator's names closed every coordinator's stamps. | A run has 50 names. |

The lesson is in the third column: every miss is a promise that the referee does not check, or a thing that no run does. More seeds would have found none of them.

Healing now also demands a final answer for every old ID. In 3,000 seeds it failed 13 times; in the three that we read, one seat alone knew the ID under another message. The coordinator would not end a request on one party's word, so such an ID got `retry` until its stamp closed. With 28eaa09 it gets `id_conflict`, and those seeds pass. The check does not replace the scenario for the unknown stamp: with that fix taken out, 1,500 seeds still pass.

**Memory for names.** A hard quota for each coordinator is the obvious cure, but one coordinator may rightly carry all the load, and callers behind a load balancer use one coordinator's stamps through another. Closing the stamps of whoever added the most punishes the busier of two honest coordinators down to its newest stamp. A floor on a stamp's age lets an attacker cut everyone to that floor. We weigh a coordinator by the lesser of what it added and what its stamps hold, and refuse it only when nothing else can go. These were compared on paper; only the last was built.

**Left alone.** A restart loop still costs each other party fresh nonces: 71 blocks a restart with three coordinators, made on one core while clients are served. Refusing leases in those lanes would stop it, but they may be the only lanes left.

**Garbling.** We expected a panic somewhere among the handlers, and `garble_test.go` sets random fields of every message to edge values. 1,500 runs found one, in the simulator's own marks. Its twelve default runs caught one of three bounds checks taken out on purpose, so it is worth running long after a change to the wire.

## What a seed must show

A seed picks a cluster (2-of-3 to 5-of-9) and a [threat](../docs/guarantees.md): accidents, hostile hosts, a dishonest coordinator, or liars and memory clones. Faults strike, then heal, and every coordinator must sign again within 3 s. From as few as four parties, an ID must then be signed if four of its seats can do it, every other call must get a final answer or doubt within 10 s, and every job must end. No final answer may be taken back. A referee checks each promise that holds against that threat, from messages, answers and alarms alone. A liar or a dishonest coordinator excuses only the refusals that the threat model lists, and those of the known issues. The package's tests script the attacks that break simpler designs.
