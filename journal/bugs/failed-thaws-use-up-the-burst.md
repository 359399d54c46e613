# One thaw that waited for a cell used up the burst, and its keys then stayed frozen

**Found by** a model tester.

A thaw of 10,000 keys was tried for 20 s while a cell was down. With the cell back, 8,000 were still frozen after 40 s.

**Cause.** The live cell charged and audited every try of the same change.

**Fix.** A party remembers up to 4,096 changes that it has audited, and certifies their repeats for nothing.

**Cost.** Up to about half a megabyte at each party. The audit has one event for a change, and not one for each try.

**Test.** `TestAThawThatIsRepeatedIsChargedAndAuditedOnce`. `TestEndlessRepeatsArePacedAndHoldUpNoOtherChange` repeated one thaw, and now sends as many different ones, with the same bounds.

State: fixed
