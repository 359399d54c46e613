# After a handover, the old epoch's second cell could go on to make keys

**Found by** a model's reading of the journal.

**How it showed.** It was known from reading that other cells never close. With the first cell removed after a handover, the second made a key that the successor lacked.

**Cause.** Only the parties that the courier spoke to heard of the successor.

**Fix.** Parties relay and store the successor's manifest like any other signed file, and each that has it closes. An old party deals only once its twin in the second cell has it on disk. So a handover needs that cell up, as making a key does.

**Test.** `TestTheOldSecondCellMakesNoKeyAfterAHandover` in test/e2e.

State: fixed
