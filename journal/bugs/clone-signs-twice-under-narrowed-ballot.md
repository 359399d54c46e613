# One memory clone gave an ID two signatures, with no split, under a narrowed ballot

**Found by** a model's comparison of the promises of 0.7.0 and 0.8.0. The manual had been weakened for it.

**Cause.** There were two. Among four declared seats, the clone's vote alone chose, and its twin then denied it. Among five, the other voter could be too far from the second coordinator for its canvass.

**Fix.** A vote always takes two seats, and a canvass waits for every seat that an earlier ballot declared. [The entry](../closing-names.md#the-clone) has the options.

**Cost.** With only four parties up, members exchange votes as they do otherwise. A call that follows a narrowed ballot may wait for a far seat.

**What is left.** Two clones are enough for a narrowed ballot, where a whole one withstands three. One clone needs the other voter to be kept from the canvass, which is [a split](clone-and-split-sign-twice.md).

**Test.** `TestAClonesVoteAloneChoosesNothing` and `TestACloneGivesOneSignatureUnderABallotThatWasNarrowedForTime` in `internal/testing/sim`, and two slips in `test/model`.

State: fixed
