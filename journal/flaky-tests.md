# Tests that failed now and then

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
| `TestCallersMoveToASuccessorOfAnotherShape` | [A party that was killed during its first start lost its mark.](bug-kill-at-first-start-loses-mark.md) | In the product: the mark is copied before it is removed. |
| `TestNothingOfSigningCrossesEpochs` | The test replaced a disk to which the mark had just been moved. | It writes the mark again. |
| Any that kills a stand-in coordinator at once | [`Serve` closed its listener twice](bug-stop-at-start-ends-in-error.md). The tests first excused that error. | In the product. The excuse is gone. |
| Two tests that restart a stand-in coordinator | Its port had gone to someone else, or was not yet closed. | A bound socket holds the port, and a start waits until it accepts. |
| Two tests of the SDK that count calls | On a busy machine the SDK hands signatures over, and those were counted as tries. | They count requests to sign. |
| Tests that need a second block of ports | About 25 hold one block while they wait for another, and there were 16. Run alone, 18 of them all waited for each other. | Second blocks have a range of their own. |
| `TestAFullStoreRefusesWorkAndKeepsOpenStamps` | It signed and checked one request at a time. That took over 30 s, after which a full store rightly closes a stamp. | It takes a new stamp and sends 32 at a time, until any of the four parties stands aside with its alarm. Watching party 1 alone was wrong too: if another filled first, signing stopped until the stamp had closed. On starved cores the batches took 11 and 18 s, where the old form failed twice of two. |
| `TestUnreadJSONRepliesStayOnTheirCallersAccount` | Loopback keeps dozens of replies for each connection, and making them all outlasted the wait. It failed 7 of 8 times on starved cores. | The connections have small segments and buffers. It passed 20 of 20, and failed 6 of 6 without the product's accounting. |
| `TestATrysSignatureIsPublishedOnceItIsTaken` | It demands that no batch comes before the stream's end. In 3 of 300 runs the word that the signature was synced did, rightly. | The signer hears of the try only after that end. None of 1,000 runs failed. |
| `TestAnOversizedBatchEndsOnlyItsStream` | [A read raced the refusal.](bug-oversized-batch-gets-no-code.md) | In the product. |
| `TestAPeerThatStopsInItsHandshakeHoldsNobodyUp`, under its planted break | It could wait for ever for a handshake that the break had turned away, which counts as no result. | That wait fails the test after 20 s. |
| `TestARestoreGoesByTheRevisionThatItsPartyHas` | It meant to kill every cell, but two that it had removed ran on. One made a key before it read the revision. | It kills them first. None of 25 runs then failed. |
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

## What is left

`TestOldDiskKeepsItsUndrawnReserve` would still fail if a link were reset during one of its draws. `TestThreeRefusePromptlyAndFourSurviveARestart` allows a refusal one second, so it fails if the coordinator is held up then.

In those runs, three tests waited over a minute for the reserves to be whole. `TestTheBalancerHidesAFrozenAndADeadGateway` had its connection closed when the last gateway was out too, and
`TestABalancerThatHasFallenBehindRefusesTheExcess` was told that the balancer had no gateway, after its checks had all taken over 100 ms. `TestRunThroughEveryFaultInPackets` served nothing for 8 s, while callers were told that the parties' disks were slow.
None of these was changed.

`TestACommandDiesOfItsSignal` always fails if it inherits an ignored SIGINT, as from a script's `&`.

`TestAnOversizedBatchEndsOnlyItsStream` had [a second, far rarer cause](bug-reset-overtakes-refusal.md), which is also fixed.

`TestLargeMessagesCostNoSignature` once met the alarm `disk_failing`, when several parties at once said that their disk had not answered for 18 s. Other work shared that disk, so the
alarm was most likely true. It has not been seen again, and the test is unchanged.

With race-built nodes, and other work filling the same six cores several times over, the restart drill, `TestLosingEveryDiskIsNoticed` and `TestCallersMoveToASuccessorOfAnotherShape` ran out of their minute.
Callers got only `retry`. One at a time on those cores, as in CI, they passed in 107, 37 and 37 s.

`TestALinkLeavesLossyUDP` and `TestRunThroughEveryFaultInPackets` are unchanged too. [They fail with 20 busy loops on two cores](transport.md#lossy-udp-on-a-starved-machine).
At a load average of about 500 on 32 cores, `TestRunThroughEveryFault` also served nothing in its 10 s, and `TestStoredSignaturesAreServed` met the error that a party logs when its steps are stuck.

`TestRefusedCallsReturnInTurnsAndNewOnesGoFirst` ran out of its 20 s once under the race detector, at a load average of over 300. It takes 3 to 20 s when six copies share four cores.
