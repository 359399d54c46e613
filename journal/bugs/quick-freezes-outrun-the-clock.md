# Repeated freezes ran a mark ahead of the clock

**Found by** a model tester.

Repeating `keys freeze` for 20 s left the mark 190 s ahead. After a restore within that time, [an old thaw still undid a freeze](restore-thaws-later-freeze.md).

**Cause.** Each try added a whole second.

**Fix.** A try adds a 256th, and repeats are paced at less than 256 a second.

**Cost.** None.

**Test.** `TestAFreezeBeatsEarlierChangesThatItsOwnerWasNotShown` now freezes ten times a second first.

State: fixed
