# A party over 400 ms away never got a seat, though the manual allows 700 ms

**Found by** a model tester (the network).

With three near parties down and a fourth 450 ms away, no stamp could be opened. With all seven up, that party was in no stamp and witnessed no reserve.

Each round of an opening waited a fixed 400 ms. It waits for the farthest candidate's round trip, up to 700 ms, and 100 ms more. `status` waits as long, where it gave up at 500 ms. The question that accepts a new client also waits for a far party, if it needs that one.

Test: `TestAPartyWithinTheLongestTripGetsASeat` in `internal/testing/sim`.

State: fixed
