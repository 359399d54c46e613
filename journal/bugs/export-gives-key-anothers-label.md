# A key could be exported under a label that names another

**Found by** a model tester, by reading.

**How it showed.** An order could list a void key under the label that it had lost, and a key with no label under any. The receivers would take it for that label's key.

**Cause.** A dealer compared the order only with the key's own transcript.

**Fix.** It also refuses a label to which another confirmed key has the better right. Such a key may leave under any free label.

**Cost.** None.

**Test.** `TestAVoidKeyLeavesOnlyUnderALabelThatIsFree` in internal/keys/export.

State: fixed
