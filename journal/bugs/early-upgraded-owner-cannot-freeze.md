# A freeze at parties of 0.6.0 was refused for a false reason

**Found by** a model tester.

With a client's own secret, a newer `keys freeze` got "the keys were frozen or thawed meanwhile" for ever, and froze nothing.

**Cause.** Marks have followed the clock since 0.7.0, and 0.6.0 takes only the next count.

**Fix.** The SDK knows 0.6.0's words for that, and says to upgrade the parties, or how to freeze meanwhile. It does not fall back to the next count: any coordinator could then make it choose a mark that [an old thaw ends](restore-thaws-later-freeze.md).

**Cost.** None.

**Test.** The command gave that refusal at a real cluster of 0.6.0. The words and their test went in 0.9.0, whose SDK is not for those parties.

State: fixed
