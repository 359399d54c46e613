# After one seat missed a cancel, the ID never got `cancelled`, and its sender was told to sign it under a new ID

**Found by** a model tester.

**How it showed.** Party 7 was cut off while an unsent ID was cancelled. After the cut, 30 of 30 requests for that ID were in doubt, with nobody unheard.

**Cause.** `cancelled` takes a mark at every open seat, since one unmarked seat could sign with three liars. Only another cancel marked it.

**Fix.** A coordinator that finds four marked seats has them tell the rest. A seat takes the mark from four parties, of which one is honest, and so has seen the client's own order.

**Cost.** The first such request takes two or three rounds of questions.

**Test.** `TestASeatThatMissedACancelTakesItFromTheOthers` and `TestThreePartiesCannotCancelANameAtAnotherSeat` in `internal/testing/sim`.

State: fixed
