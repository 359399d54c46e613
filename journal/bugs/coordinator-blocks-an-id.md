# A dishonest coordinator could block a request ID for good

**Found by** reading the rule on takeovers.

**How it showed.** The coordinator took the ID over with a very high ballot, and signed nothing. Other coordinators then refused it, even after that one had gone.

**Cause.** Nothing could outbid the highest ballot. A request also climbed only 65,536 rounds at a time, so a far lower one would do.

**Fix.** A ballot of the last round takes over from any holder. A request whose first takeover has failed outbids whatever round it meets.

Ballots of that round are in no order, so a takeover that was delivered twice could give its seat back to an earlier holder. Only a dishonest coordinator or a broken party can bring a name so far, and either can already cause a second signature of the ID. We did not bound rounds by a stamp's age, since one lying party could then push an honest coordinator over the bound.

**What has no fix.** A coordinator with the client's tags has all that an honest one has, so while it runs it can take the ID again after each honest takeover. A party that says its seat is closed cannot be told from one that has restarted. The caller gets a refusal, and can still cancel.

**Tests.** `TestAnIDSeizedWithTheHighestBallotIsSignedOnceItsSeizerHasGone` and `TestATakeoverInTheLastRoundRebuildsTheSignatureThatWasMade` in `internal/testing/sim`, and `TestOnlyTheLastRoundTakesOverFromTheHighestBallot` in `internal/party/requests`.

State: fixed
