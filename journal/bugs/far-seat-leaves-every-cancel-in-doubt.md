# One party 650 ms away leaves every cancel and lookup of an unsigned ID in doubt, for good

**Found by** a model tester.

**Steps.** All seven parties are up. A relay puts party 7 650 ms from the coordinator. For 35 s, look up, cancel twice and send IDs of the newest stamp that nobody had sent.

**Result.** All get `retry`, `in_doubt`, unheard {7}, repeats included. Signing works, and the link is alive.

**Cause.** `panels.Opener.wait` seats a party up to `LongestTrip` (700 ms) away in every stamp. Its word is now needed, but `Request.Deadline` is 600 ms for a cancel or lookup, and a repeat begins anew.

**Test.** `far-seat-leaves-every-cancel-in-doubt.mjs`, for `test/open/run`.

State: open
