# Making keys can stop until an operator acts

**Found by** a model's review of the rules for labels.

**How it shows.** No key is made while the second cell is down, in a cell that was left alone before it had the keys, or in a lone later cell that has lost four disks.

**Why there is no fix.** In each case the cell cannot know that a label is free, or that the next cell to make keys will have the new one. Going on after a timeout is [what gave labels second keys](../one-key-for-a-label.md). None of these lasts for good: the refusal names the cure, which is to mend or remove the second cell, or to [restore one party](later-cells-need-four-restores.md). Signing goes on with the keys that the cell has.

**Test.** `TestAFirstCellWithoutTheSecondMakesNoKey` and `TestACellThatWasNeverFilledMakesNoKeyHoweverLongItWaits` in `internal/keys`.

State: no fix
