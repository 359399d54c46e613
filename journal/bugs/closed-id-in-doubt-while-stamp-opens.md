# A closed ID was briefly in doubt, with all seven parties up and unheard

**Found by** a model tester's record, in which 461 of 852 doubts in a calm named parties as unheard.

**Cause.** A stamp's ID is the hash of its seats, so a new seat learns it a round trip after it has opened. Meanwhile its party cannot rule out that it is the seat of the ID in question. Every coordinator opens a stamp each 20 s, at all seven parties at once.

**Fix.** If every party says that it has no seat, and some say so only for now, the coordinator asks again for up to 250 ms.

**Cost.** Where the doubt lasts, it is told that much later. It still does for up to three seconds after a coordinator has died while opening a stamp, and for up to five while the ID's own stamp is closing.

**Test.** `TestAClosedIDIsNotInDoubtWhileAnotherStampOpens` in `internal/testing/sim`.

State: fixed
