# Tests that were loosened

**Stands.** A test is as strict as it was, or this page says which fix it gave way to.

## The problem

A review listed the tests that were loosened before 0.6.0, and the fixes since then changed more. A model that wrote none of those changes read every hunk that removes a line of a test, a planted break or a checker, from 0.6.0 to f8736ed2. Of the changes to files that are newer than 0.6.0, it read only some.
Where there was doubt, it put the old form back, or planted the fault, to see what happened.

## Before 0.6.0

| Test | What had changed | Outcome |
|---|---|---|
| `missed` in `test/promises` | A repeat in doubt was no miss, and through the SDK not even if late. | Narrowed. Doubt is a miss unless the record shows its cause. For an unsigned ID that is a fault in its life, a rival, a cancel, or a stamp that may be closing. For a signed one, faults must have touched its holders. The old rule would count right answers as misses, since the SDK waits in doubt until its deadline. Of 218 such doubts in three records, one had no cause, on a starved machine. |
| The referee's `awaitsKey` | It excuses doubt about a key that only absent parties have. | Kept: a party without the key cannot check the client's right to it, so the old demand was wrong. `TestDoubtAboutAKeyEndsOnceAPartyWithItIsBack` now pins that state. It demands a final answer for another key meanwhile, and for this one once a holder is back. |
| `results/room_test.go` | 100 bytes became 110, and 9,000 signatures 8,000. | Tightened to 109 and 8,400; it takes 108.7, and 8,400 fit. The rest is the cost of [copying signatures](copying-signatures.md), for which each row has 12 more bytes. |
| `keys/spares_test.go`, indexed | Two to four messages, for two | Restored: exactly two tell of runs. The other two have only the party's state, and are counted apart. |
| `keys/disk_test.go`, indexed | 26 stuck workers, for 10 | Tightened to the 18 that it takes. Searches of the index have 16 workers, which is the cost of keeping keys on disk. |
| `keys/alarms_test.go`, indexed | 20 runs, and one loss seen at once | The full number of runs is back. The first answer still says only that some are lost, since to count them takes a pass over the disk. The next tick must count all. |
| The break "a failing lane takes every lease" | It moved to a unit test. | Restored beside that one. The simulator's test catches it again, on eight seeds of eight. |
| The break "an export leaves out what the log holds" | It moved to a narrower test. | Kept. The old test caught it too when tried, but races with a writer. The new one forces the state. |
| `make test` | No vet | Restored |
| Seed 1924 of the index | It failed. | [The bound was no property of the index](bugs/index-has-seven-segments.md). The old seeds keep it, and all now check the rule of merging. |

## Since 0.6.0

| Test | Outcome |
|---|---|
| The referee excused a cloned caller's ID for good. | **This was a hole.** It compared only the signatures that a keeper was told were synced, so two plain answers could differ. Now every answer but an offer is compared, and a hand-over may be refused only once two attempts are complete. |
| The referee's `Illegible` | Narrowed. Damage excused all that a party would ever sign. It now excuses only what was signed before it, or by the process that it hit. |
| `TestAPeerThatKeepsReconnectingDoesNotStopListings` restarts the parties in turn. | It still fails without its fix. The old form restarted all at once beside a silent party, which now stops listings: the cost of [hearing every party](bugs/rolled-back-quorum-calls-key-unknown.md). |
| `listIn` asked a cell only as one of two. | Restored. It asks both ways, and the answers must agree. |
| `TestRollbackOfAllSeven` | As strict. It wants the same findings, and exactly its 21 notes. |
| `--gone` in `test/upgrade` | The cost of [a handover's wait](bugs/handover-ends-without-some-keys.md). Every key must still sign. `test/e2e/import_test.go` hands over with three dead and no flag. |
| `TestAFinishedJobsCancelNeedsNoCluster` | The cost of [asking about freezes](bugs/signjob-answers-for-frozen-key.md). It had stopped repeating `SignJob`. That must now give nothing without the cluster, and the same signature with it. |
| The break "hand-overs keep a jammed uplink full" | Kept on the narrower test. The old one is unchanged, and catches it only at loads at which the product failed too. That showed [a bug](bugs/sdk-stays-late-on-a-full-uplink.md). |
| The break "a beat from before a crash counts as a rollback" removes two checks. | The first check alone has a break again, and a test that catches it. |
| `TestCallsStayInTimeWhenAnyThreeMachinesLosePower` | It allowed one triple 37 late calls, for 28. Since [votes](votes-callers.md), every triple is held to 18. |
| Tests that wanted `not_found` or `never_signed` with a seat unheard, or beside an unfinished attempt, and the referee's `Owed` | They demanded [a bug](bugs/lying-signer-denies-signature.md). The simulator's now want doubt that names exactly the unheard. |
| Tests that listed keys with a party or the second cell away | The cost of that same hearing, and of [asking the second cell](bugs/cut-off-cell-lists-too-few.md). They want each key found, and a refusal that names the absent. |
| The checker lets Transit's calls share an R. | Only for one key, message and signature, which is one job |
| `TestAFileThatIsLostOrDamagedIsNoFreshStart` accepts the loss after it puts a deleted file back. | The cost of taking a copy for a restore. It wants the same job afterwards. It does not demand a refusal before that, which takes a file system that keeps birth times; one came when tried. |
| `TestAFloodsOpenStampsCostNothingToClientsThatAllButFillTheRoom` | Restored. It had passed only with a gentler flood, which paused for 2 s and stopped when refused, and that hid [a bug](bugs/flood-outruns-the-count-of-clients.md). Its first flood is the original again, and five more follow without the pause. |
| Two breaks in `keys-whole.toml` also remove a newer check that masked them. | Their tests are unchanged, but no longer show that the older check is needed by itself. |
| The other changed tests and breaks | They follow moved code or formats, are stricter, or replace a test that demanded a bug. Three breaks, and `TestAGroupsRefusalIsNoOthers`, went with their code. |

The testers' adapted scripts were compared with their originals, but not run again. Most follow a new format, or take a step that the manual now asks for. These demand less than they did:

| Script | What it gave way to |
|---|---|
| `dead-cells-last-key-unlisted`, `restore-one-cell-of-two`, `restore-run-twice-leaves-keys-unconfirmed`, `stranded-key-stops-listing-seven-up` | The two costs to listings above. Each first demands the refusal that names the absent, and then the listing. |
| `old-id-with-successors-key-called-unknown` | A cancel that got only `retry` promised nothing, so the original was wrong to fault a later signature. |
| `paused-seat-undoes-never-signed` | The early cancel may be in doubt. |
| `await-of-a-group-needs-all-seven` | It adds a flag when the command asks for it. |
| `shared-job-file-stops-during-upgrade` | It follows new steps. [The old order still stops jobs](bugs/shared-job-file-stops-during-upgrade.md). |

## Tests that had never been seen to fail

Each fix was taken out, and its test run.

| Fix taken out | Caught |
|---|---|
| Passing over a database's silent hosts; refusing its standbys; reading its password anew; placing its files | All four |
| At the balancer: the jobs' own room; their lower priority; one try while the store is slow | All three |
| A party says that its disk hangs. | Yes |
| A cell counts as behind; it ranks last; a request there is in doubt. | All three |
| A party looks at its seat for a successor's key; such a cancel has no outcome. | Both |
| The router passes over a hung cell; it compares the cells' keys at all. | **Neither,** by the router's tests. `TestNewIDsLeaveAnUnfitCellAndReturn` now catches both, and they are planted breaks. |

## A copy of a disk is like a crash

The simulator's referee let `message_dropped` pass only if every signer had ended within a second of its share. In seed 303118 with `bip445`, one signer ended so, and the other's disk was copied 50 ms after its share. That party later ran on the copy, which had the result and not yet the message. No party can tell that from a crash at the same moment, so the referee asked the impossible. It now excuses a signer whose party has been started on a copy from that same second, and no other.

## Two claims under one ticket

The check that shares wait for their receipts judged a ticket by its first claim. In one of 10,000 storms a dishonest coordinator gave a second spend the ticket of a first, which had admitted no name. Every member sent its receipt for the second, and the check blamed the party that then released. It now asks that some one claim under the ticket has every other member's receipt for the name.

A second reader found it as strict wherever a ticket has one claim. With two, a release for one can pass on the other's receipts, which the old check allowed in one order only. Shares name no claim, so an exact check would need the releaser's own receipt.

## A timed run

One minute of `deck nodes` on three cores, with the new `missed`, broke `sdk-retries-250-ms` (3 of 520 missed) and `races-250-ms` (5 of 1,251). None of those calls ended in doubt, so the rule before counted them too.
The SDK's three were repeats of cancelled IDs, which got `cancelled` after 0.6 to 1.1 s while parties were failing. Most likely they waited for [every seat](bugs/lying-signer-denies-signature.md). The races were not traced. The gate does not time its decks.

## Since 0.8.0

A model that wrote none of the changes read those to tests and planted breaks from 96c9640a to e1e0f713, and the lists of [earlier readers](runs/first-testers-of-0.9.0.md#replaced-tests-that-a-second-reader-called-weaker). Each tightened check but three then failed on a broken build, or on a forged record that the old one had passed. Those of `rob`, the sharing of a load and `test/succession.sh` have yet to.

Two changed tests had passed over faults:

| Test | Outcome |
|---|---|
| `TestEachDoorGetsItsShareInTime`, which replaced the window's | Its "delay that no queue causes" began after 8 s, and not at the start. In the old form the limit answered 102 calls a second of 20,000. The simulator did not repeat that with slow disks. |
| `TestNoLabelGetsASecondKeyAfterARestoreInTheSecondCell` waits for a tally. | The wait is right: with that tally cut from the notes, two runs of two refused to make keys, as they must. But [a bug](bugs/late-twin-stops-keys.md) gives the same refusal, and the wait does not prevent it. Either may have been the one failure. |

These are tightened:

| Check | It now demands |
|---|---|
| Losses in `test/promises` | That two of the signature's own signers lost their disks, and all four unless a fault met the others as it was made. Any two disks and a coordinator's crash had been enough. A remote record names no signers, so there any two still are. |
| Its audit | That a party which lacks a claim was both killed and named as a signer |
| Its full disks | That no signed ID is refused for room; no other check caught a build that did so. Retries of those, and listings, are timed meanwhile. |
| A removed cell's IDs | Doubt and then `outcome_unknown`, through the router |
| `disputes_test.go` | Votes from a wary seat |
| `rob`, after a succession | That the thief's request signs when it has no fraud. That control lasts while `stolen-secret-reuses-job-approval` is open. |
| A killed writer of a secret | No hidden file where files need names |
| The simulator's `answersTo` | A refusal's verdict, beside its text |
| The freezes' rig | A reply at once, or for a claim within its two waits |
| The balancer's slow refusals | That its 503 came |
| `TestOnlyAHeavyLoadIsSharedOut` | Even shares after 1 s, for 3.5. Half a second is too soon. |
| `test/succession.sh` | That each forgery met a block of the page |

These stay as they are:

| Check | Why |
|---|---|
| The referee's `Owed` | Already narrowed. With seats that ask no ballot's owner, the storm of seed 6 fails. |
| `TestOneClientShutsNobodyOut` | It now runs to the end of the room. |
| `TestAFullStoreRefusesWorkAndKeepsEverySignature` | By rule 42 a full party still serves retries, and so stays ready. Only the party that filled need raise `room_low`. |
| The three tests whose breaks had been masked | All are stricter. One waits 25 s for 27, which demands an earlier renewal. |
| The tests of the jobs' witness | Their model gained faults. The test of a crowd's marks, and one break, went with their code. |
| `TestAJobEndsThoughACallHasTimeForOnlyOneTrip` | Its sleep was there in 0.8.0. |
| `TestAJobWritesNoMoreAfterPruning`, four pages for three | The cost of the token that shows a mixed file. Three fails. |
| `TestMessagesGoBeforeSignatures`, 1 s for 2 | Rule 42 keeps room free, and the forecast is 1.7 s. What is kept is still checked row by row. |
| The packages' 119 tries for 87 | One payment now buys a round of both gateways, so that a dead one cannot use up the budget. |
| `TestCellsCarryEachOther` | 99% over its three seconds fails `no-room-for-all`, with 97.8%. Its bar is the promise's, over ten. |
| The judge's "stall of one", and a far machine's loss | The first is the cost of sooner verdicts where none stalls. The second is a new case. |

**Still weaker, and not tried:** the upgrade's judge does not see doubt end; the sagas' `lags` and `Ledger.Unconfirmed` excuse every label since the last rest; and the hedges' test is told of a queue, where it once made one. Nor were the testers' scripts, `TestSeeds`' marks, `TestASagaReplaysExactly`, the `DoubtKeys` break or the workloads read again.

## The last fixes of 0.9.0

Another model, which wrote none of them, read the changes to tests, checkers and planted breaks from e1e0f713 to 3b19927f. Each case that it added to the first table failed on a broken build, but for those of `TestMessagesGoBeforeSignatures`, `TestAnOpenStampKeepsEverySignature` and the failover's 200 ms, which were not tried.

| Strict again | What had changed, and what it now demands |
|---|---|
| `TestAFailoverToDistantPartiesIsNoOverload` | Its 20 ms are the cost of [a job's second poll](bugs/never-signed-misses-unwitnessed-id.md). The parties 200 ms away are back, and every job must be signed from there within 270 ms. |
| `TestCopiedFilesAreNotBelieved` | It had come to copy only a busy client's details. Two new tests copy a quiet one's, and swap the two kinds of one part. |
| `TestMessagesGoBeforeSignatures` | It had stopped looking at the oldest stamp. Exactly the 86 rows that were quiet must be whole. |
| `TestAnOpenStampKeepsEverySignature` | It allowed 4 KiB for the log in `journal/`, and took the store's word for the rest. The files in `results/` are held to the quota again. |
| `TestWordOfTriesNeedsTheBatchsProof` | It went with the tries, but no other test had changed a batch's calls after its proof. `TestABatchThatIsChangedAfterItsProofEndsTheStream` does. |
| `TestAPartyThatRefusesAClientNeitherShowsNorDeniesItsSignature` | Its bare refusal for a share demanded [a bug](bugs/dissenter-keeps-closed-id-in-doubt.md), and it still compares the whole finding. That fix also owns to a vote, which now has a case. |

| Kept | Why |
|---|---|
| `TestFullDisk`, one more file; `TestADiskThatCanHoldTheRetentionDoes`, 16 KiB more in 9 MB | The exact costs of [parting the details](bugs/flood-still-costs-others.md) |
| The flood's expected failure | Its old case is now a plain test, with a restart and rows from amid the flood. Only a busy client's loss is still expected. |
| `TestAFreezeThatTheOldEpochRegainsReachesTheSuccessor`, with `--keys` | The cost of [a handover's wait for a checked restore](bugs/successor-drops-doubt-of-restore.md). It demands the same of the freeze. |
| `test/succession.sh`, with `--keys` | One of its listed coordinators has no note, and [a stale note no longer checks a restore](bugs/stale-note-checks-restore.md). `TestNoLabelGetsASecondKeyAfterARestoreInTheSecondCell` still makes a key after a restore with no list. |
| The break "a writer outlives the acceptance that excuses it" | Each mark now bears its own time, so the check matters only if the acceptance is dated ahead. The new test makes that state, and catches the same edit. The old test is unchanged, and the time has a break of its own. |
| Tests of tries, hand-overs, `KeyID.Derive`, parties too old for a freeze, and a rush of connections | They went with their code. |

Five cases of the campaign were deleted with their bugs, as `test/open/run` asks. Those of the dissenter and the two restores gave way to simulated tests that cover more states, and that of the many new keys to one on real processes, with half the keys and both kinds of client. All the scripts but that one were run once more, and held.

**Weaker:** the flood of streams has a test for each account, and none that reads the memory of a process, so memory that is on no account would pass. [Its script](cases/stream-flood-passes-memory.mjs) is kept.


`TestARestartedCoordinatorNoticesThatEveryPartyHasLostAKey` and `TestACoordinatorWithNoNoteHidesNoLossFromAnother` made keys after a restore that no note could check, which only [a bug](bugs/note-that-shows-loss-ends-doubt.md) allowed. They now take the manual's step first, and keep every assertion. The first also demands a refusal until then. A second reader found both as strict. It found the two small tests that had replaced [a flaky one of readiness](bugs/refused-gateway-says-ready.md) weaker, so that is back, with four times the room.
The sagas' ledger asks less in two places: [a thaw in the old epoch](bugs/saga-hurries-thaw-in-old-epoch.md), and [a revocation that the successor had overruled](bugs/saga-demands-overruled-revocation.md). The sagas' 17 planted breaks, and two new ones, are caught, and 1,300 fresh seeds pass: from 500001 to 500800, and 600001 to 600500. A second reader found both within the promises, but for the gap on the second page.
