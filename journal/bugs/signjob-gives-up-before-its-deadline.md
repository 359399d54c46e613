# `SignJob` gave up after 6 s, whatever its deadline

**Found by** a model tester, who paused four parties for 8 s under a deadline of 30. No release had it.

**Cause.** A round of `sqlstore`'s witness is bounded, and its failure went to every call in it.

**Fix.** A call that has time left joins the next round, whether the parties or the database were slow.

**Test.** `TestASwapWaitsForThePartiesUntilItsOwnDeadline` in `test/interop`.

State: fixed
