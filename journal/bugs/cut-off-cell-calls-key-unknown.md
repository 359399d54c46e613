# A first cell that was cut off from its own removal called new keys unknown

**Found by** a model's review of the rules for labels, and then shown in a test.

**How it showed.** The first cell was cut off and removed, and the second made a key. The first cell, and any other that asked it, answered `unknown_key` for as long as the cut lasted.

**Cause.** The cell that makes keys took the second cell's silence for word that it still does.

**Fix.** A party calls a key unknown only while its twin in the second cell is linked, and says that this cell makes keys. That rests on the link, so it lags a cut by the two seconds in which a link is given up, or a pause by its first moment. The revision would have to be signed and used within that time.

**The cost.** While the second cell is down, a key that does not exist gets `retry`. No key can be made then either, and removing that cell ends both.

**Test.** `TestACellThatIsCutOffFromItsRemovalCallsNoKeyUnknown` in `internal/keys`.

State: fixed
