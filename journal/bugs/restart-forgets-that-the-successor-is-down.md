# A gateway that restarted before its successor could sign signed nothing

**Found by** a model tester.

Until the restart it had signed in the old epoch, whose parties were all up.

**Cause.** A coordinator that starts gives new IDs only to the newest epoch. It may have moved before, and signatures in an epoch that is about to be retired would be lost.

**Fix.** While it waits for a successor it notes so, beside `keys_note`. With that note, it returns to the old epoch if the successor cannot sign within two seconds.

**Cost.** One that first meets the successor's manifest at a start still waits for the successor, since it cannot be told from one that has lost its note.

**Test.** `TestACoordinatorThatRestartsBeforeItsSuccessorCanSignGoesOn` in `test/e2e`.

State: fixed
