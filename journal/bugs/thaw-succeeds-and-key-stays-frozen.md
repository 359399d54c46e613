# A removed cell answered for freezes that it never got

**Found by** a model tester.

**How it showed.** A cell was cut off and removed, and a key was frozen. Once the coordinator reached that cell again, `/v1/frozen` said false, and a thaw succeeded and thawed nothing.

**Cause.** The coordinator read states from the lowest cell that it served, even a removed one. Parties acknowledged a thaw whatever it had achieved.

**Fix.** States are read, and changes certified, only in listed cells, and a party that knows of its removal refuses both. No party [acknowledges a thaw](late-thaw-undoes-later-freeze.md) while a target is frozen.

**Cost.** While only a removed cell is in reach, questions about freezes get `retry`, and so do repeats of jobs that are signed.

**Test.** `TestARemovedCellIsNotAskedAboutFreezes` in `internal/coordinator/router`. The tester's script was adapted to send the thaw its mark.

State: fixed
