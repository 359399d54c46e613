# A new cell filled itself from one party that had missed a freeze

**Found by** a model tester.

A key was frozen while party 7 was down. A new cell started while only party 7 of the first was up, and signed with that key.

**Cause.** Keys come after their sender's freezes, so one party stood for its cell.

**Fix.** With each batch of keys, a party says whether it has the logs of three peers that it is still linked to. A party with no keys takes none from a twin that has not.

**Cost.** A new or wiped cell needs four parties of another cell to be up, where one used to do. They may have empty disks.

**Test.** `TestANewCellTakesNoKeysFromALonePartyThatMissedAFreeze` in `test/e2e`.

State: fixed
