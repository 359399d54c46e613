# A broken signer could deny a signature while the other signers were out of reach

**Found by** a model's reading, as a lead. The simulator then showed it.

**How it showed.** Parties 1 to 4 sign an ID and store it, while the other three are cut off. Then 1 to 3 are out of reach, and 4 lies that it knows nothing. A cancel gave `never_signed`, which tells a caller to sign a changed message. A lookup gave `not_found`.

**Cause.** Four seats may share only one with a lane, so that one's word decided.

This page once said that there was no fix, since the replies are the same as for an ID that was never sent, with three parties down. That holds only if a cancel must be final then. Doubt is true in both cases, and only signing is promised with any four.

**Fix,** all in `ballot.Case.Rule`. Each row is a way in which liars' word could decide.

| Before | Now |
|---|---|
| Four blank seats gave `never_signed`, `cancelled` or `not_found` | Every seat must be heard. If one is no longer open, all seven parties must, since any may have a copy. |
| Four cancelled seats would do, though the other three could sign with a liar | Every open seat must have cancelled the name |
| A lookup gave `not_found` over kept shares, if one member showed none | Any share leaves it in doubt. Two liars could have claimed to store that signature. |
| One party gave `id_conflict` if no lane was left without it | Every seat must be heard too |

**Cost.** While a seat is away, cancels and lookups of its stamps' unsigned IDs get `retry` with `in_doubt`, at once, and with the party's number. So a job that is cancelled then ends as `withdrawn` at a gateway, and as `outcome_unknown` in `CancelJob`, where it ended as `never_signed`. A party that is lost for good has no seat in the stamps that are handed out 30 s later. A lookup of an attempt that never finished is in doubt until the request is sent again or its stamp closes. Signing is untouched.

**What is left.** A seat that has ended counts as heard once its party says that it has no result. So a liar can still deny a signature that no honest party has any more: every honest signer has restarted, and none stored it or kept its disk. Closing that too would take every seat to be *open*, so that one restart would leave every unsigned ID of the last ten minutes in doubt for good. The [threat model](../../docs/guarantees.md#what-is-not) states the case.

**Test.** `TestSignersCannotDenyASignature`, with one liar and with three, `TestOneLiarCannotCallASignedIDAConflict` and `TestNoIDIsCalledUnsignedUntilEverySeatIsHeard` in `internal/testing/sim`, and `TestEveryFinalAnswerIsTrue` in `internal/coordinator/ballot`. `TestCancelJobEndsWhileThreeSeatsAreDown` in `test/e2e` and `TestAnUnsignedJobIsWithdrawnWhileThreeOfItsSeatsAreDown` in `test/interop` show that jobs end. The simulator's referee used to excuse these answers once any party had lied. It now fails them while a sound party keeps a share or the signature, and fails any share that a sound party releases after them.

The script for [a cancel's repeat](never-signed-turns-unknown.md) waited for `never_signed` while a signer was paused. It now takes doubt there too.

State: fixed
