# On busy hosts, one cut between two parties had calls refused

**Found by** a model tester, on real processes. With each party stopped for 35 ms in every 100, 2 to 5% of calls were refused, many after 600 ms. No release had it.

**Cause.** Any wait over 50 ms passed for a queue, in which only a member that has stopped beating is hedged. Both ends of a cut still beat.

**Tried.** Hedging also when one member has stopped hearing another left 4% refused. A member's word against one that has lately stalled counts for nothing.

**Fix.** Those hedges are held back only in a leap, or while the door sheds. The tester's case has none refused and 3.5% late, where 0.8.0 had 2.5%.

**Test.** `TestACutBetweenPartiesThatStallHasNoCallRefused` in `internal/testing/sim`.

State: fixed
