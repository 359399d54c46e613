# Tests that failed now and then

**Stands.** The gate never repeats a job that failed.

## The problem

Three runs of `.ci/run` in a row failed, each in other tests that usually pass. One such failure refuses a whole change.

## Method

We ran CI's steps in loops on six cores, with two to four times CI's load on each, and read the newer tests for races. Whole runs found little. More came from running
several copies of one race-built test binary at once, and from repeating each quick test alone, hundreds of times. The 96 newer planted breaks outside the simulator were each tried 2 to 30 times, and were caught every time.

No test got a skip or a wider limit. Those that now ask again do so only where a party that is late is rightly left out. [An earlier hunt](slow-machines.md) has the rest.

## Causes

| Test | Cause | Fix |
|---|---|---|
| Any that stops a node just after its start | SIGTERM came before the program could catch it, and the rig took that for a crash. | A process may die of a stop until its first line of log. |
| `TestCallersMoveToASuccessorOfAnotherShape` | [A party that was killed during its first start lost its mark.](bugs/kill-at-first-start-loses-mark.md) | In the product: the mark is copied before it is removed. |
| `TestNothingOfSigningCrossesEpochs` | The test replaced a disk to which the mark had just been moved. | It writes the mark again. |
| Any that kills a stand-in coordinator at once | [`Serve` closed its listener twice](bugs/stop-at-start-ends-in-error.md). The tests first excused that error. | In the product. The excuse is gone. |
| Two tests that restart a stand-in coordinator | Its port had gone to someone else, or was not yet closed. | A bound socket holds the port, and a start waits until it accepts. |
| Two tests of the SDK that count calls | On a busy machine the SDK hands signatures over, and those were counted as tries. | They count requests to sign. |
| Tests that need a second block of ports | About 25 hold one block while they wait for another, and there were 16. Run alone, 18 of them all waited for each other. | Second blocks have a range of their own. |
| `TestAFullStoreRefusesWorkAndKeepsOpenStamps` | It signed and checked one request at a time. That took over 30 s, after which a full store rightly closes a stamp. | It takes a new stamp and sends 32 at a time, until any of the four parties stands aside with its alarm. Watching party 1 alone was wrong too: if another filled first, signing stopped until the stamp had closed. On starved cores the batches took 11 and 18 s, where the old form failed twice of two. |
| `TestUnreadJSONRepliesStayOnTheirCallersAccount` | Loopback keeps dozens of replies for each connection, and making them all outlasted the wait. It failed 7 of 8 times on starved cores. | The connections have small segments and buffers. It passed 20 of 20, and failed 6 of 6 without the product's accounting. |
| `TestATrysSignatureIsPublishedOnceItIsTaken` | It demands that no batch comes before the stream's end. In 3 of 300 runs the word that the signature was synced did, rightly. | The signer hears of the try only after that end. None of 1,000 runs failed. |
| `TestAnOversizedBatchEndsOnlyItsStream` | [A read raced the refusal.](bugs/oversized-batch-gets-no-code.md) | In the product. |
| `TestAPeerThatStopsInItsHandshakeHoldsNobodyUp`, under its planted break | It could wait for ever for a handshake that the break had turned away, which counts as no result. | That wait fails the test after 20 s. |
| `TestARestoreGoesByTheRevisionThatItsPartyHas` | It meant to kill every cell, but two that it had removed ran on. One made a key before it read the revision. | It kills them first. None of 25 runs then failed. |
| `TestRefusedCallsReturnInTurnsAndNewOnesGoFirst` | It ran out of its 20 s under the race detector, at a load average of over 300. | It runs on virtual time. |
| `TestTrafficAtEveryOffset`, with `-count` | A byte of noise completed the secret. | Such noise is drawn again. |
| `TestOldDiskKeepsItsUndrawnReserve` | The disk was slow, a party was held up for a second, and its links were reset. It then drew on its reserve after the test had read its counts. | The party is drained first. With such a hold put in, the test failed 2 of 8 times, and then passed 16 of 16. It fails on a build that discards one chunk too many. |

## A party that is held up

To find more like the last, a private copy of the rig froze each node for 1 to 1.5 s about every 12 s. Another stalled every sync for 1.5 s in each 6 or 8.
The first ran most of `test/e2e` and `test/interop`, and all of `test/access`; the harness's tests had it every 30 s. The second ran `test/access`, `test/upgrade` and a quarter of `test/e2e`. Each ran once, on four overloaded cores.

| Test | Cause | Fix |
|---|---|---|
| `TestAwaitCountsTheWeakestCell` | One `policy await --wait 0s` was taken for the truth, though it leaves out a party that is late. | It asks again, only if the output names more absent parties than are down. |
| `TestRestartKeepsTheReserve` | It was 64 nonces short. By the code, a draw that meets a reset link burns its chunk, and no count shows that. | The restarted party is drained before the others can hear it, so it neither draws nor makes any. With freezes it passed 8 of 8. It fails on a build that loses one chunk at its start. |
| `TestStalledExportHoldsUpNothing` | Requests got `outcome_unknown`. Most likely their stamp lacked a party that was held up, and the test then stopped three others. | The load waits until the last four have seats. |

These were found by reading, and did not fail in those runs:

| Test | Cause | Fix |
|---|---|---|
| The two upgrades under load | One status had to list all seven parties. | That is awaited. Any alarm still fails at once. |
| `TestStoredSignaturesAreServed`, the restart drill | A step that waits a second logs every goroutine as an error, with functions' names. They took that for damage, or for a lost reserve. | They pass over those lines, and those that say `held up`. |
| `TestNothingOfSigningCrossesEpochs` | It read a reserve's size once. | That is awaited. |

## Taking real time out

The gate went on refusing changes for tests that usually pass. So each test that depended on real time or the scheduler was read, and moved off it where that could be done.

| Test | What it depended on | Now |
|---|---|---|
| `TestOldDiskKeepsItsUndrawnReserve` | Its snapshot froze the party while 485 files were copied, which reset its links. Draining it first left a draw that meets a reset link, which no count showed. | The disk is copied while the party is down, and counts are read when the files on disk match the list. Such a draw is logged, and only it loosens the equality. The simulator checks the same sum exactly. Both fail if one chunk too many is dropped. |
| `TestRestartKeepsTheReserve` | No draw between reading the count and the kill | The party is drained first. The simulator crashes one that is not. |
| Nine other users of `Snapshot`, and `Fork` | The same freeze. None of them counts nonces. | A party is frozen only while its files are linked. |
| `TestTheRetirementCheckNamesWhatIsMissing` | A party that had just started answering in time | It waits for the party, and asks again only while more is called missing than is. |
| `TestThreeRefuseAndFourSurviveARestart` | A refusal within one real second | That bound is in the simulator, and on virtual time for a request with no ID. |
| `TestIdleLinkStaysUp`, `TestAStalledMachineKeepsItsLinkOnUDP` | No further stall of one end, for 1.44 or 0.44 s | The test gives the ticks. They fail without keep-alives, and without reading datagrams before a probe is answered. |
| `TestConcurrentCallsShareBatches` | How the scheduler bunched 1,000 calls | They come 10 µs apart on virtual time, and none may be sent twice. |
| Twelve more tests of the SDK, fifteen of the API server, and the load driver's | Sleeps through deadlines of up to 13 s, and margins for a slow machine | Virtual time. Two margins are gone. |
| `TestNoRefIsCalledStoredBeforeItsAnswer` | A race, so it showed its bug only now and then | It forces the race, and [the bug is fixed](bugs/stored-comes-before-answer.md). |
| `TestLinksRecoverOnceAnUplinkWithAShortQueueIsWhole` | 23 s on real packets, where a pass proved nothing | [The links' model](bugs/full-uplink-never-recovers.md) shows the bug on every run, in under a second. |
| Timing cases that miss on some seeds | Nothing failed if no seed missed | Each names a seed that misses. Any change redraws the seeds, so the next 59 are tried before the bug counts as mended. `full-links` missed on none of ten, and must now meet its bar. |
| `TestACommandDiesOfItsSignal` | Not inheriting an ignored SIGINT, as from a script's `&` | The test catches that signal, so its children do not inherit it. |

`testing/synctest` cannot wait on a real socket, so the stand-in cluster got a network in memory. Four things were in its way:

- The SDK shared a pool of channels, and one for redials, among all clients. A channel may not leave its bubble. The pool is now each client's own.
- The server kept a time as a duration since its start, with zero for "at once". A bubble's clock begins in the year 2000, so that time never came.
- Sockets in memory must fail with a `net.OpError`, or a request that times out is called malformed.
- A goroutine that waits for a mutex stops the clock. Under its planted break, `TestCallersThatStallHoldNobodyUpAndAreEnded` then hung rather than failed. So it stays on real sockets, where it only waits for states, and the part that slept has moved.

One guess was wrong. `TestAClientStopsAtRivalSuccessors` seemed to need its first look at the manifest to succeed. But the refusal that prompts the look is a `retry`, so the SDK asks again.

## A harness that is short of CPU

A run's links pass through the harness's process, which shakes hands twice for each of about 250 connections. That gave every failure that this hunt and the gate saw in the harness's tests:

| Run | Failure |
|---|---|
| Four runs in one process, which got 0.7 of a core | Five runs could make no keys in two minutes. They now run one for each four cores. |
| `TestCallersAreServedOverTLSAmidEveryNuisance` under the race detector, on four cores | Twice of twice, nothing was served, and some nuisances never began |
| The same on about one core | No keys in two minutes |
| `TestRunThroughEveryFaultInPackets` under the detector, starved | One client was not served |

The handshakes shared the CPU evenly, so none ended before its dialer gave up and began again. Links that were up waited behind them, and fell silent. Then the nuisances added 1,000 more.

| Change | That test under the detector |
|---|---|
| The detector is left out of the standard library's public-key arithmetic | On about one core it still made no keys. Handshakes were 30% of the harness's CPU. |
| Also, the links' handshakes compute a few at a time, route by route, and none for a dialer that has left | Handshakes were 7%. One core still could not carry the links' traffic. |
| Also, the nuisances' handshakes get a quarter of the cores | It passed on four shared cores in 32 s, and on two in 30 s. The changes were not tried apart there. |

We did not try serving handshakes in the order of their arrival, or newest first. A link needs all its connections within one wait, and either order would part them.

Nothing else failed. On four cores that other work also used, `test/e2e` and `test/access` passed with eight clusters at once beside four busy loops, and `test/interop` beside those.
The 18 other packages that use real sockets or clocks passed three times all at once, and twice more under the detector beside eight busy loops.

From an empty build cache, on four cores that other work also used, `make test` took 4 min 43 s, 794 s of CPU and 1.9 GB. With the cache filled it passed on two such cores, in 9 min 32 s.
A package's tests in turn no longer bound it: the longest, `internal/keys`, is bound by CPU.

## What is left

These still need a machine that does not stall, and the gate gives them cores of their own:

- The harness's tests, and `workloads/ci.json`, demand some service within windows of real time. That is what the harness is for.
- `noAlarms` fails if a disk leaves a call unanswered for 10 s. The alarm is then true, and to excuse it would also excuse a false one.
- Tests on real packets that demand that a link stays up fail if one end stalls for 1.44 s.
- `TestAFullStoreRefusesWorkAndKeepsOpenStamps` must fill a store within the 30 s for which a stamp is safe.

In the runs with freezes, three tests waited over a minute for the reserves to be whole. `TestTheBalancerHidesAFrozenAndADeadGateway` had its connection closed when the last gateway was out too, and
`TestABalancerThatHasFallenBehindRefusesTheExcess` was told that the balancer had no gateway, after its checks had all taken over 100 ms. `TestRunThroughEveryFaultInPackets` served nothing for 8 s, while callers were told that the parties' disks were slow.
The first was [a fault of the configuration](bugs/balancer-closes-without-reply.md), and is fixed. None of these tests was changed.

`TestABalancerThatHasFallenBehindRefusesTheExcess` later failed twice at a load average near 100. The one log that was kept shows why: its crowd's 150 handshakes outlasted `timeout connect 3s`, and the checks had taken every gateway out.
A stand-in whose handshakes take 3.5 s fails it in the same way. It now allows a minute for both, as its neighbours do, and passes with that stand-in. Its calls and bounds are unchanged. It still needs a crowd to arrive within the 10 s for which the balancer refuses.

`TestAnOversizedBatchEndsOnlyItsStream` had [a second, far rarer cause](bugs/reset-overtakes-refusal.md), which is also fixed.

`TestLargeMessagesCostNoSignature` once met the alarm `disk_failing`, when several parties at once said that their disk had not answered for 18 s. Other work shared that disk, so the
alarm was most likely true. It has not been seen again, and the test is unchanged.

With race-built nodes, and other work filling the same six cores several times over, the restart drill, `TestLosingEveryDiskIsNoticed` and `TestCallersMoveToASuccessorOfAnotherShape` ran out of their minute.
Callers got only `retry`. One at a time on those cores, as in CI, they passed in 107, 37 and 37 s.

`TestALinkLeavesLossyUDP` and `TestRunThroughEveryFaultInPackets` are unchanged too. [They fail with 20 busy loops on two cores](transport.md#lossy-udp-on-a-starved-machine).
At a load average of about 500 on 32 cores, `TestRunThroughEveryFault` also served nothing in its 10 s, and `TestStoredSignaturesAreServed` met the error that a party logs when its steps are stuck.

`deck nodes` once broke `refusal-true`: ten new IDs were in doubt just over 3 s after three parties had restarted. The likely path is that no lane among their stamps' seats could be used yet. Every node's log showed that it was often given no CPU for 100 to 250 ms.
Other work was on those cores at idle priority, which Linux honours only within one login session while `sched_autogroup_enabled` is set. So the gate needs its cores to itself. The checker is unchanged.

## Seed 57201952

All three parties lost a key, and a lookup with it got `retry` for ever. That is now [meant](bugs/rollback-of-all-goes-unseen.md), until the operators restore the key or give it up. So the simulator takes that step when every party is up and lacks a key, and then demands the same final answers as before.

## `TestARecordedClusterCanHaveASuccessor`

It kills three parties just after their start, and hands over with the other four. Under the race detector they died before they had been heard, so the handover [rightly waited](bugs/handover-ends-without-some-keys.md). The test now names them with `--gone`, as the manual says.

## `TestAuditCatchesAFork`

It once found no `disowned-claim`, under load. That finding takes a synced receipt from the clone, and a party whose disk is over 10 ms late, and slower than two others', gives only unsynced ones. With the clone's writes delayed by 40 ms for its first 8 s, the test failed in that way three times of three.
It now signs until a co-signer's export shows such a receipt, and demands the same findings. With that delay it passed four times of four. So a fork whose disk is always slow leaves no such finding; the alarm and its own export still show it.

It later failed in 1 of 7 starved runs, at 0.7.0 too, whenever the clone's journal was the shorter. That wait had added exports of party 1, so the clone's only export had the lower number, and the audit rightly saw no rollback in it. The clone is now exported as often. With the clone made shorter on purpose, the test failed before and passes now, with the same demands.

## `TestSessionsKeepToTheNearestCoordinatorsThatAreUp`

It once deadlocked under the race detector. The load driver's `Close` waited for its goroutines and then dismissed its clerk, which could tick in between and begin one more probe of a silent coordinator. That probe waited for the clerk for ever. The clerk now begins nothing once the driver has stopped.
`TestAClosingDriverBeginsNoProbe` holds that gap open, and deadlocked at once without the fix. Both tests then passed 100 times under the race detector.

## `TestJobsTakeTheSameRoutesAsThePackages`

Its case of a hedge's denial failed in 2 to 4% of runs on a busy machine, at 0.7.0 too. The stand-in that "denies" refused only to sign. When a repeat reached it at the very instant at which the slow gateway finished the job, it served that job from the store, and rightly became the favourite. A revoked gateway can read no job either, and now nor can the stand-in. The test's demands are unchanged, and 800 runs then passed.

## A break that ten seeds had caught by luck

The break "a signature is called stored before the parties that did not make it have it" rested on a site's failure meeting such a signature in one of ten seeds. A new timer in the store of results moved those runs, and none did. `TestASignatureIsNotCalledStoredWhileOnlyItsSignersHaveIt` now holds those parties' copies back, and always catches it. The older test stays.

The break "signatures go before messages" stopped being caught when no client paid below nine tenths of the room. `TestMessagesGoBeforeSignatures` now has a second case above that.

## Two tests that waited a minute for what need not come

`TestAFullStoreRefusesWorkAndKeepsEverySignature` stops at the first party that is full, and then awaited `room_low` at party 1. Parties fill a few KiB apart, and party 1 once had over a twentieth free. It now asks the one that filled.

`TestNoLabelGetsASecondKeyAfterARestoreInTheSecondCell` once killed its parties 0.3 s after they had linked, and a restore beside the notes then stopped the making of keys. By reading, that takes notes with no tally of the restored party's replica, and the test now waits for one. **That cause is inferred:** the notes were gone, and 130 runs did not repeat it.
