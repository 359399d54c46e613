# A caller only sends its ID again

**Stands.** The code is in `internal/caller`. It replaces [tries](tries.md), [custody](custody.md), and the offers and hand-overs of [the SDK's calls](sdk-calls.md).

## The problem

To get one signature for an ID, the SDK took an offer, said so, waited for word that it was synced, kept it until four parties had it, and handed it to another coordinator if that word did not come. A stream's client had eight rules to keep, and JSON could keep none. With the seats choosing by vote, none of that is needed. What was left to decide is what a caller tells a coordinator, what becomes of released programs, and how soon a failure is noticed.

## What a caller does

It sends the same ID to another coordinator, and takes the first signature from any of its tries. Only the latest try's refusal counts. It also says how often it has sent the call, so that the second coordinator need not wait for the first.

That count is a new field, `sending`. To use `try` without `call_id` would have saved the field, but 0.7.0 refuses that as `invalid`, so a new SDK could not have met an old coordinator during an upgrade.

## Released programs

| Option | |
|---|---|
| Stop listing `tries` in the greeting | A program that follows the manual would fall back by itself, but the released SDK never reads the list. |
| Never list `stored` | That SDK would send every signature again after 2 s. |
| List `stored` with the answer | It was promised to mean four disks. |
| **Answer with `synced`, list `stored` for a call with a `call_id`, and serve a hand-over as a repeat** | Chosen. It takes about 60 lines at the door. |

A hand-over now counts against a rate limit, is denied for a frozen key, and would sign an ID that has no signature. No caller depends on one, since every signature that it was shown is on two disks. `TestACallerThatTakesAndHandsOverItsTriesGetsOneSignature` keeps the old rules on a real cluster.

## Noticing failures sooner

The simulator's seven machines each have an SDK, and any three lose power. Of 9,375 calls in ten seconds, 18 may be late at 99.8%. One late call is 7.5 ms at one machine. Each row adds to those above it.

| Change | SDK: mean, worst of 35 | With no `sending`, as for JSON |
|---|---|---|
| Votes, as first built | 16.3, 32 | 23.7, 37 |
| Ask a moved call's members for its result, beside the spend | 9.3, 22 | |
| Hurry it once its stamp is described | 8.8, 22 | |
| Beat every 8 ms to a busy coordinator that is over 32 ms away | 6.8, 21 | 22.8, 37 |
| Seats yield to no ballot whose coordinator is silent | | 16.5, 30 |
| Pass over a standby that missed the alarm; take a foreign stamp in a failover for a move | 6.4, 21 | 9.2, 25 |
| Hedge as soon as several parties are late, not 22 ms later | 5.9, 17 | 8.2, 23 |
| A coordinator's beats promise less where they ride on batches, and seats allow them 14 ms | 5.9, 17 | 5.9, 17 |

The JSON column moves a call when the SDK would. A caller that waits [120 ms](../docs/use/request-ids.md#timeouts-and-when-to-leave-a-coordinator) for a dead coordinator has lost that time whatever the parties do.

### What failed

- **Leaving a silent coordinator sooner.** We expected most from this. A ping after 25 ms of silence, and a move 14 ms later, took the mean from 8.8 to 10.2. Calls reached a standby that did not yet know which parties had died, and flew on a dead lane. Moving early only once a standby said that parties had failed gave 6.8 against 6.8. That form [is now built](unlike-a-stall.md), since coordinators know sooner.
- **Hedging sooner, by itself,** gained 0.5. A far coordinator learned of the third death a beat after the other two, and until then there was no outage to hedge in.
- **Quick beats to every coordinator** gave 6.2, against 6.8 for the 20 far links of 49. One site pays nothing for the latter.

## Tests that went with their mechanisms

All of `keep_test.go` in `internal/caller` and `custody_test.go` in `client`; `TestAClaimGoesAheadOfOtherHandOvers`, `TestAnswersThatWereGivenAreHandedOverAfterTheCallsThatMove`, `TestInAJamHandOversThatNoCallerAwaitsArePaidForLikeRetries`, `TestTheWordThatAnAnswerWasTakenDoesNotWaitWithTheRequests`, `TestARepeatedCallGetsTheSignatureThatItsClientKeeps` and `TestATrysSignatureIsPublishedOnceItIsTaken`; and twenty planted breaks of taking, keeping and handing over.

| Went | Its guarantee is now in |
|---|---|
| `TestTheSDKPassesOverTheAnswerToAnEarlierTry` | `TestTheSDKTakesTheFirstAnswerToCome` |
| `TestTheSDKHandsOverWhatItTook` | `TestTheSDKIsAnsweredThoughItsCoordinatorDiesWithASigner` |
| `TestAHandOverIsPublishedAndNeverSigns` | `TestAHandOverIsServedAsARepeat` |

The referee now also fails a run in which parties store two signatures for an ID, or one that too few seats were asked to vote for.
