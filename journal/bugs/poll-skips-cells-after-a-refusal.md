# Once the lowest cell had refused a poll, any other would do

**Found by** a model, by reading. It was not shown on real processes.

**Cause.** `ShowMarks` waited only for the lowest cell that could sign. If that refused or was late, each gateway took whichever of the others answered first. With three cells, two polls could then share no party, and two copies of a store could each end a job.

**Fix.** A poll waits for each such cell in turn, each until 150 ms past its round trip from the poll's start.

The same reading found that a poll waits for the old epoch's cell until its retirement. That stays, since a gateway that lacks the successor's manifest asks no other.

**Test.** `TestMarksWaitForTheNextCellIfTheLowestRefuses` in `internal/coordinator/router`.

State: fixed
