# A restore in a cell that was added since the last key brought nothing back

**Found by** a model tester.

Every disk was lost, and one party of the added cell was restored. It handed no key on, and nothing signed.

**Cause.** Two fixes waited for each other. The restored party [waited for a twin to vouch](restored-new-cell-ids-called-unknown.md), and the twin [for the keys](empty-twins-vouch-for-relisted-cell.md).

**Fix.** A party that waits only because of its restore says so, and an empty twin vouches for it. One whose cell was really unlisted still waits.

**Cost.** None.

**Test.** `TestAnEmptyTwinVouchesForAPartyThatWasRestoredInANewCell` in internal/party/freezes.

State: fixed
