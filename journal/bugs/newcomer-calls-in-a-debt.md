# A client that has just filled the room loses some signatures if another begins at once

**Found by** a model tester, in the store's own tests.

A client fills 86% of the room and stops. It keeps all 8,200 signatures alone, or if a newcomer begins a minute later. If one begins at once, it loses its oldest 200.

**Cause.** The index of its last file was charged a second after its last row. Beside a slower client that small debt was not forgiven, and it was paid with a whole file.

**Fix.** [Nothing is deleted for room](../nothing-deleted-for-room.md), whose page has the cost.

**Test.** `TestAClientThatHasJustStoppedLosesNothingToANewcomer` in `internal/party/results`.

State: fixed
