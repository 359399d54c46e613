# A dishonest coordinator can block a request ID that it is shown

**Found by** reading the rule on takeovers.

**How it shows.** The coordinator takes the ID over with the highest ballot, and signs nothing. Other coordinators then refuse it. One lying party can likewise turn an answer into a refusal, where the ID has only four seats left.

**Cause.** A takeover must shut out earlier ballots, or an ID could get two signatures. A coordinator with the client's tags has all that an honest one has, so while it runs it can take the ID again after each honest takeover. A party that says its seat is closed cannot be told from one that has restarted. Those have no fix. But the highest ballot also blocks the ID after that coordinator has gone, which a bound on ballots would mend.

**What it costs.** The caller gets a refusal, and never a wrong answer. A cancel needs no ballot and has tags of its own. It gives `never_signed` for an ID that was only seized, so the job can go on under a new ID at another coordinator.

**Test**, expected to fail: `TestAnIDSeizedWithTheHighestBallotIsSignedOnceItsSeizerHasGone`. The cancel has `TestAnIDSeizedWithTheHighestBallotCanStillBeCancelled` in `internal/testing/sim`.

State: open
