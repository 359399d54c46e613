# A freeze that was repeated until it succeeded still came back after the thaw

**Found by** a model tester.

A split left a freeze's first try at three parties. It was repeated at the other four, and thawed. When the network healed, 5 of 80 such paths were frozen again.

**Cause.** Both tries had the same count, so their random bits decided.

**Fix.** Marks now [follow the owner's clock](restore-thaws-later-freeze.md), to a 256th of a second, so the repeat wins.

**Cost.** If the first gateway's clock is ahead by more than the time between the tries, the key still ends frozen. To let a thaw end every freeze of its count would be exact here, but could end a freeze that succeeded after the thaw was sent.

**Test.** `TestAFreezeBeatsEarlierChangesThatItsOwnerWasNotShown`.

State: fixed
