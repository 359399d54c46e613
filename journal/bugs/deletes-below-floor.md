# When another program took the margin, a party deleted records far below its promised floor

**Found by** a model tester (storage).

Parties that held 200 KiB, against a floor of 8 MiB, deleted 500 of 500 signatures and their unexported journals.

**Cause.** Below the floor, the budget froze at what the party had had, and each new record pushed out an old one.

**Fix.** The budget is never less than the floor. A party below it grows into the margin, and stands aside when next to nothing is free.

**Cost.** Parties that share a volume with less than a floor for each used to shorten their retention and sign on. They now stop, with `disk_failing`, until records expire or an operator makes room. A party cannot tell a fellow party from another program. We weighed deleting below the floor while the margin is whole, but a log that grows slowly would then still cause the loss.

**Tests.** `TestNothingIsDeletedBelowTheFloor`. `TestPartiesNeverFillAVolumeThatTheirReservesShare` demanded that 7 and 14 parties sign on with less than their floors, which is this bug. It now demands that of 5, whose floors fit, and of 7 and 14 that they never fill the volume, lose nothing and raise the alarm.

State: fixed
