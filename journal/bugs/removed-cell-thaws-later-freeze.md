# A removed cell that came back into reach undid a later freeze in every cell

**Found by** a model tester.

**How it showed.** Two cells were cut apart. In the second, a key was frozen twice and thawed, and each call got `retry`. That cell was removed, and the key was frozen in the first, with success. When the cut healed, the key signed in both.

**Cause.** One cell could raise a key's mark by itself, and then thaw it. The later freeze got a lower mark, and lost when the records met.

**Fix.** A coordinator stores a thaw only once every listed cell has certified it, which shows that each has the freeze. Whichever cell stays then gives the next freeze a higher mark. A stranded freeze can still win, and leaves the key frozen.

Putting the revision into marks was the rival. It changes the stored records and the API's marks, and a client that draws its own would have to know the revision.

**Cost.** While a listed cell is down, a thaw does nothing. It used to get `retry` and hold in the other cells. Every cell's audit now has each thaw. The rule rests on the coordinator, so a dishonest one, with an owner's thaw and a cell that is then removed, could still do this.

**Test.** `TestWhatARemovedCellDidAloneEndsNoLaterFreeze` in `test/e2e`. The tester's script was adapted to send the thaw its mark.

State: fixed
