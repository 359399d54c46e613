# Sign, then vote

**Stands.** It is rules 11 to 13. The proposer is in `internal/coordinator/{ballot,call}`; [the seat](votes-at-the-seat.md) and [the caller](votes-callers.md) have entries of their own. [A later entry](closing-names.md) mends the doubt and the clone of the last table but one. It replaces [kept shares](request-ids.md), [tries](tries.md), [ratifying](ratifying.md) and [orphans](orphans.md).

## The problem

The 250 ms promise was missed through three failures for three releases. Across three sites at the peak, the SDK kept 98.45% in its worst 10 s. With three parties down its median was 185 ms, and the last two trips, to ratify and to store, took 127 ms of a late call.

Paxos on the signature had [lost once](request-ids.md) to kept shares, by one trip. Kept shares had since gained a trip to store, and for the SDK an offer, an acknowledgement and a trip to ratify. So we paid more than Paxos's price. We also kept tries, hand-overs, takeovers, orphans and a referee, and a JSON caller was left in doubt whenever its coordinator died with one signer.

## The options

These are reasoned, for sites that are 20, 50 and 70 ms apart, with free cores and no loss.

| | All up, ms at a / b / c | Three down, at worst | Doubt |
|---|---|---|---|
| Store only, as for JSON before | 49 / 49 / 79 | 169 | A coordinator and one signer |
| Ratify every try, as the SDK did | 80 / 80 / 140 | 200 | Only just after a failover |
| Ratify at two members (the rival) | As for JSON | | 8 of 35 triples, and JSON as before |
| Paxos, with four votes always | 68 / 68 / 128 | 188 | None while four seats live |
| **Paxos, in which a ballot declares its seats** | 68 / 68 / 128 | 169 | None while four declared seats live |

## On real processes

The rival is 5ab77c87 with [a patch](votes-rival.patch), whose switches `ONCESIG_PROBE` lists. `pair` ratifies at two members, and "all" adds `beats,quick,sdk,noguess`. Each row is one run of `bin/oncesig-harness run workloads/network/machines-lose-power.json --callers-at-sites --harness-first`, at 30,000 a second. The harness also kept one in 64 of the calls that were in time, for the medians. The cluster took 12 of the machine's 32 threads and the harness 9, and one verification took 84 µs.

**No run of any build met the workload's bar of 99.7%.**

| Build | CPU withheld, s | The SDK's worst 10 s, % | Late at the two faults | At the two returns | Median at a / b / c, all up | Three down | Unsigned |
|---|---|---|---|---|---|---|---|
| 5ab77c87 | 36 | 88.08 | 4,035; 2,690 | 27,085; 35,426 | 88 / 88 / 147 | 197 / 191 / 198 | 8 |
| Rival, `pair` | 29 | 88.66 | 2,465; 1,464 | 5,962; 29,924 | 68 / 87 / 98 | 144 / 140 / 174 | 12 |
| Rival, all | 6 | 88.80 | 812; 884 | 31,484; 8,003 | 64 / 84 / 92 | 141 / 138 / 174 | 11 |
| Votes, with the old window | 23 | 72.22 | 5,919; 5,229 | 79,158; 26,398 | 82 / 93 / 143 | 124 / 138 / 167 | 4 |
| Votes, with the new window | 102 | 20.84 | 7,927; 41,951 | 183,978; 157,068 | 99 / 103 / 155 | 131 / 144 / 170 | 1,455 |
| 5ab77c87, between those two | 276 | 0.62 | About 1,900; collapsed | 97,157; 117,275 | 85 / 86 / 144 | 197 / 189 / 197 | 2,302 |
| Votes, with the new window | 78 | 29.58 | 16,588; 10,180 | 170,528; 31,133 | 98 / 117 / 155 | 133 / 150 / 169 | 886 |

`machines-freeze` kept 97.97% in one run of votes with the old window, with 26 s withheld and nothing unsigned.

The returns cost every build most, since the machines that start share the host's cores. In these runs votes were the quickest with three down, and the worst at the faults: their late calls waited 100 to 200 ms before their first batch. The rival is 45 ms quicker at site c while all are up.

The last three runs were starved, so their worst 10 s compare nothing. Most of the votes' unsigned IDs ended in doubt, and the commonest last refusal of those that we listed was for overload at a return.

**One thing repeats: every fault of every run made more calls late with votes than a first fault did at 5ab77c87,** but for one of `machines-freeze`. In the last run of 5ab77c87, lateness ended 0.1 s after the first fault. In the run of votes before it, that took about a second, and the late calls that stayed at their coordinators waited 90 to 150 ms for a batch and 95 to 130 from shares to answer. [It has since been traced](votes-recover.md), and the window was not the cause.

On one site, in three runs in turns, a signature through the SDK took 254 to 266 µs of the nodes' CPU, against 283 to 316. The medians' ratio is 0.86, where we wanted 0.85. On shared streams it is 0.98. Across sites the builds were level, at about 395 µs.

We kept votes for the doubt and the code. The rival leaves IDs in doubt in 8 of 35 triples, leaves JSON as it was, and deletes nothing.

## Choices in the proposer

| Question | Chosen | Why |
|---|---|---|
| Who yields to whom | Round 1 yields to a rival that has released a share or voted. Higher rounds pre-empt. | If a bare promise counted as live, two repeats could each shut the other out. The round says it, so there is no flag. |
| The canvass against clones | Promises are asked for beside the spend. A seat that yields is asked again, firmly, once the shares are in. | Asking only afterwards costs every foreign stamp a trip. Asking firmly at once pre-empts a live ballot with a spend that then fails. |
| A lane that is the only one | Its ballot declares it, unless a party still hears one of the other seats. | A coordinator that had merely lost three links left its IDs in doubt if it then died with a member. |
| A lane over 100 ms away, or a hedge with no time left | It declares five seats, the two nearest among them, so two votes choose. | The two that store must be heard anyway, so that is nearly free, and outlasts one machine. The plan had the lane alone. |
| Members that are busy | They get as long as their batches take, before every seat is asked. | A fixed wait would add work just when there are no cores for it. |
| An own ballot that never proposed | The last 65,536 are remembered. | They were kept for 30 s at first. A request that was refused for longer then ended in doubt. |
| A refused request's late signature | It is still proposed. | A retry or a cancel then finds a result. |
| A moved call | Its members are asked for a result beside the spend, and a vote in their shares is adopted at once. | Otherwise it took a spend, a question and a publication, and ended after 301 to 340 ms. |

### Scouts race too

[Scouts](scouts.md) were new requests, each risked on one lane, so a search was slow where calls were few. Racing did not replace the search, since a hedge on one wrong lane after another is still too slow. But a scout is now a copy of one stuck request. It holds no call up, a search needs no new calls, and the backlog is hedged as soon as one comes back. With 134 calls a second at each of seven coordinators, 36 were late where 97 to 224 had been, and 93 may be.

That hedge at first held every batch against its silent members, even one that had left 8 ms before. It so accused sound parties, and one seed in four fell to 96.9%. To accuse nobody gave 95 to 98% in all.

### What the vote's trip cost callers without tries

They now wait for all four members twice. Several of the simulator's timed tests failed. These have a bar of 99%.

| Case | Before | With votes | Mend | Then |
|---|---|---|---|---|
| `three-cut-off` | 99.45 or more | 98.2 to 98.9 | Parties that answer, and have no lane that works, are not declared | 99.85, 100 |
| `three-withhold-receipts` | 99.59 or more | 98.4 to 99.1 | The same | 99.48 to 100 |
| `jitter` | 99.22 or more | 96.3 to 99.9 | Below | 99.47 to 100 |
| Six batches lost in a surge | It passed | 97.3 | A hedge declares five seats (98.4), and those are near ones | It passes |

Beside a flood, 5 of another client's 3,501 calls were late, on a lane with no member at their site. Near parties used to store those at once. Seats outside the lane are now asked to vote for a call that is short of time, and none was late. Once the controller of load had been retuned, 4 were late on one seed, so such a lane also declares five seats during a leap.

In `jitter` every process stalls for up to 90 ms, twice a second. These were tried while stalls are usual. Each figure is the worst of eight seeds, and one seed's varies by a point with any change.

| | Worst |
|---|---|
| Count a lane's distance twice | 96.20 |
| Ask every seat to vote at once (four seeds) | 97.50 |
| Declare five seats | 97.47 |
| Ignore past stalls in choosing a lane, with no wide spacing | 98.08 |
| Count distance four times, with no wide spacing, and declare five | 98.58 |
| The same, but ask every seat in place of declaring five | 98.73 |
| That, and hedge sooner | 99.18 |
| **Distance four times, no wide spacing, ask every seat, and declare five on far lanes** (twelve seeds) | 99.23 |

The wide spacing has since gone altogether, and only the seats outside the lane are asked.

We first blamed the vote's own wait for a stalled member. The larger cause was that coordinators fled a stall to a lane 70 ms away, and now made that trip twice.

## Where a guarantee differs

None of the five promises does.

| Case | Before | Now |
|---|---|---|
| A coordinator dies with up to three signers | Doubt without a call ID | Signed |
| A coordinator and a member die while only one lane works | Doubt without a call ID, and with one for a second after the failover | Doubt for every caller, until the member is back or the stamp closes |
| A coordinator and two declared seats die, where the lane is over 100 ms away, or over 28 ms while most parties keep stalling, or during a hedge that was short of time, an overload in which a batch takes over 100 ms, or the first half second of a leap in load, on a far lane | Doubt without a call ID; the SDK was late but signed | Doubt for every caller |
| A coordinator dies between the shares and its proposal, and the ID is then cancelled | The cancel rebuilt the signature | Doubt, and the ID is never signed. A request that comes before the cancel is signed. |
| Its ID is looked up instead | The signature, after the members had rebuilt it | `retry`, in doubt after a second, until the request is sent again |
| Another message is sent to a second coordinator | It bound one lane's seats | It binds the near seats too, so one of the two more often has a lane |
| One party's memory is cloned, and a ballot declares fewer than all seats | The canvass found the other call | The clone's vote may be all that the ballot needs, so the ID can get a second signature of its message |
| Dishonest coordinators, broken members and drains | | See [the seat's entry](votes-at-the-seat.md#what-is-weaker) |

## Tests that went with their mechanisms

All of `tries_test.go`, `handovers_test.go`, `ahead_test.go` and `unratified_test.go` in the simulator, but for those about cancels and lookups, which are in `cancels_test.go`. About fifty planted breaks of tries, hand-overs, ratifying and kept shares went too, and `coordinator-votes.toml` has the new ones. No finding carries a share, so the harness's capture lost `TestSharesInTakeovers`.

| Went | Its guarantee is now in |
|---|---|
| `TestACallOutlivesAMemberAndItsCoordinator`, `TestAMemberAndTheCoordinatorBothDie`, `TestAnIDOutlastsItsCoordinatorAndOneSigner`, `TestAHandOverIsTakenHoweverLateItComes`, `TestARepeatIsToldToRetryWhileAHandOverMayCome` | `TestAnIDOutlastsItsCoordinatorAndThreeSigners`, `TestNoBallotPassesOneThatDeclaredASeatWhichIsAway` |
| `TestATryOutlastsACoordinatorThatSawOneLane`, `TestATryIsInTimeWithItsFourthParty150msAway`, `TestStoringTakesNoTripAfterRatifying`, `TestOtherSeatsRatifyForMembersThatHaveDied` | The tests of like names in `votes_test.go` |
| `TestOnlyATakenTryIsPublished`, `TestNoMemberStoresAheadWhatAnotherHasNotRatified` | `TestThreeVotesChooseNothing`, and the referee |
| `TestARepeatWaitsForTheTryThatIsTaken`, `TestATryThatMeetsALaterOneTakesNothingOver` | `TestARepeatPreEmptsNoLiveBallot`, `TestAPreEmptedCoordinatorAwaitsTheResult` |
| `TestNoTryFollowsOneThatWasRatified`, `TestATryThatWasPublishedIsNeverFollowed` | `TestACallerThatIsClonedInMidCallGetsOneSignature`, `TestASignatureThatOnePartyStoredIsNeverReplaced` |
| `TestTwoCompleteAttemptsGiveOneSignature`, `TestNothingIsStoredAheadOfItsCanvass` | `TestACloneHidesNoVote` |
| `TestWhatATakeoverAllows`, `TestRuleATakeoverSignsNothingWhileAnAttemptMayBeComplete` | `TestWhenABallotMayPropose`, `TestNothingIsProposedWhileTheVotersAreUnheard` |
| `TestATakeoverNeverReusesABallot`, `TestADelayedSpendMeetsATakenSeat` | `TestARaisedBallotOutbidsWhatItMetButNoLiarUsesUpTheRounds`, `TestADelayedSpendMeetsAHigherBallot` |
| `TestAHedgeAbandonsTheAttemptThatItRaces` | `TestAHedgeRacesTheSpendThatItFollows` |
| The three about resuming a lapsed ballot | `lapses_test.go`, now about ballots that declared one lane |
| `TestALookupOfACancelledIDWaitsWhileAResultMayAppear` | `TestACancelFinishesAVoteThroughOneMember` |
| `TestAReturnedSignatureIsSafeWhileItsCallerLives` | `TestTwoPartiesHaveSyncedWhatIsGiven`, `TestNoCallOfTheSDKIsLeftInDoubt` |

Scenarios in which a cancel or a lookup used to rebuild a signature from a paused coordinator's shares now resume that coordinator. Those are the fourth and fifth rows above. `TestThePackageCommentDrawsTheTransitions` went with the drawing.
