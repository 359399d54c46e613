# A seat votes for a batch at a time, and signers see to the result

**Stands.** The code is in `internal/party/names` and `internal/party/requests`, and the model in `test/model`.

## The problem

Seats choose each ID's signature by Paxos. Done name by name, that is an entry of 320 bytes and a dozen messages for each of 30,000 signatures a second. And with kept shares and the SDK's hand-overs gone, something else must see that a signature reaches more than its first two disks.

## The model

It was written before the code, and has what the first probe lacked: cancels, a coordinator that disregards its own ballots, one cloned party, three liars, and a check that four honest seats can always finish. 20,000 random walks in each of four worlds found nothing against the rule. Each of twenty slips breaks it, the slowest (a vote does not raise the promise) in walk 4,128. With uniform steps that slip survived 20,000 walks, so steps now favour votes at one seat or at four.

Against one clone, it is enough that every ballot but the lowest has five promises. The model has no time, disks or messages. `TestASeatAgreesWithItsHistory` ties the real seat to the model's.

## What was chosen

| Question | Options | Why |
|---|---|---|
| Where a vote is kept | An entry for each name; or **a pointer to the sum, in the batch** | A name that nothing else has touched has one ballot, so it needs no rule. Anything else makes the entry that it would have had, and `TestRunsAnswerAsEntriesDo` compares the two. |
| Who counts | The coordinator; or **each member, told by the others** | It saves a trip. Only whole proposals, which follow a failure, are counted by the coordinator. |
| When members are told | The two quickest at once, and the rest with the next packet; or **all at once** | The first was built. Two members could then give a signature, and die with their votes unsent, so that no living party could know it to be chosen. |
| Two spends race | A referee; or **yield only to a share or a vote** | A spend that is refused anywhere releases nothing, so at most one of two is. |
| A share is outbid after its admission | Withhold it; or **release it with no promise** | The other three have left, and a signature is of use to a later ballot. |
| Too many declarations | Merge them; or **refuse narrow ballots after 16** | Merging hides whose they were. A ballot of the whole stamp always remains. |
| What an invalid result's undo keeps | Promise and vote, for 130 bytes of disk; or **only the message, and whether the seat signed** | Only a dishonest coordinator stores one, and it can overwrite any vote with an invalid one anyway. A signer's record is some 40 bytes shorter than it was. |

## After a coordinator dies

A signer without a result asks the other seats at 3, 5 and 7 s, at a lookup, and once more at a drain or close. It verifies what it is told.

We first thought that enough, since JSON callers never had more. `TestNoCallOfTheSDKIsLeftInDoubt` then failed in all ten seeds. A site died with its coordinator and three signers, and signatures stayed on one living disk, where the SDK's hand-over had brought them to four.

| Option | |
|---|---|
| The SDK sends its request again | It leaves other callers out, and needs acknowledgements of all news. |
| Peers copy the stamp early | That is some 600,000 rows for a few hundred, and copies vouch for no lookup by ID. |
| **Signers send the last 400 ms of a silent coordinator's signatures** | Chosen. Each comes with its message and the stubs of the client's tags, so a liar can plant nothing that is invalid or was not asked for. A signer keeps at most 16 MB for each coordinator. |

## What is weaker

- A dishonest coordinator can give its own caller a signature that no party ever has. Signers used to [rebuild it](orphans.md), even [behind an invalid result](bugs/invalid-result-outlasts-shares.md). It could always defeat that with one more hedge.
- A broken member can claim votes that it did not cast, or offer a signer a valid signature that was not chosen. As before, the worst is a second signature of the approved message.
- A drain waits ten seconds for an unfinished request, and no longer [for as long as a fellow signer is away](bugs/drain-passes-with-orphans.md). No signature that was given depends on it.

## Tests that went with their mechanisms

| Went | Its guarantee is now in |
|---|---|
| `TestAReleaseShutsOutOtherBallotsAndOlderAttempts`, `TestATakeoverFencesLowerBallots`, `TestOnlyALaterTryOfTheSameCallSucceedsAHolder`, `TestATryOvertakenAfterItsAdmissionReleasesNothing`, `TestALaterTryInheritsNoSeatOfATakeover`, `TestOnlyASeatThatKeepsAShareOfASignatureTiesItToItsName` | `TestASeatAgreesWithItsHistory`, `TestAMemberStoresASignatureOnlyOnceItIsChosen` |
| `TestTheLowestSharedMemberRefereesTwoCalls` | `TestAPoliteBallotYieldsToOneThatIsLive` |
| `TestATakeoverOvertakesASpend`, `TestATakeoverOvertakesSharesThatAreBeingComputed` | `TestAShareThatWasOutbidComesWithNoPromise`, `TestACancelOvertakesSharesThatAreBeingComputed` |
| `TestMembersRebuildASignatureThatWasNeverPublished`, `TestASignatureOutlivesItsCoordinatorAndItsStamp` | `TestASignerFetchesAResultThatNoCoordinatorSentIt`, `TestASignatureOutlivesItsCoordinatorItsStampAndItsFirstDisks` |
| `TestLookingAtAnIncompleteAttemptBlocksNoLaterTry`, `TestAShareIsHandedOverOnlyBehindAFence`, `TestAnAttemptThatIsOvertakenAfterTheLookIsNotStored`, `TestOnlyAMemberIsGivenAShareAndNoWordIsTakenUnverified`, `TestAMemberVerifiesAnOrphanOnce` | `TestSignersStoreNothingThatWasNotChosenAndSoonGiveUp`, `TestASignerVerifiesOnlyWhatItAskedForAndThatOnce` |
| `TestADrainWaitsForAMemberThatIsAway`, `TestADrainNeverPassesWhileAnOrphanAwaitsAFrozenMember` | `TestASignerFetchesItsResultBeforeItStops`, `TestADrainLosesNoSignatureWhoseHoldersAreFrozen` |
| `TestAnInvalidResultIsUndoneWhole`, `TestAnInvalidResultErasesNoShare`, `TestAnInvalidResultDoesNotOutlastTheShares`, `TestAClosedStampShowsAShareAndTakesAResultOnlyForAnInvalidOne`, `TestALateResultTakesThePlaceOfAShelvedOne` | `TestASeatKnowsWhetherItSignedOnceAnInvalidResultIsUndone`, `TestAnInvalidResultDisplacesNoSignatureThatWasGiven` |

The planted breaks of holders, tries, the referee, fences and salvaged shares went with them.
