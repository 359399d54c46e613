# The thaw of a successful freeze got `id_conflict`

**Found by** a model tester, as a lead.

With gateways 20, 340 and 650 ms from the parties, 7 of 509 thaws were refused. The key stayed frozen, and a thaw with its present mark passed.

**Cause.** After [a slow call](late-freezes-repeat-loses-to-earlier-try.md), a key's mark is ahead of the clock, so every try at its next freeze gets the same count. Random bytes then decided, and an earlier try that was still under way could replace the mark that the caller had been given.

**Fix.** The first of those bytes says how near the clock is to the count, so the later try wins. A try so slow that it reads the states only after another has succeeded is a new freeze, and still takes the mark.

**Cost.** A mark has 48 random bits, and had 56.

**Test.** `TestTheLaterTryWinsWhileMarksAreAheadOfTheClock` in `internal/trust/freeze`.

State: fixed
