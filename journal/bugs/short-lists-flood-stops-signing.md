# A flood of lists just under 4 KiB shut out signing

**Found by** a model tester.

Beside 200 calls of `/v1/frozen`, each of 220 labels, about 230 of 255 signatures were late or refused. Now none is.

**Cause.** [Turns](voucher-flood-stops-signing.md) went by bytes, and 4 KiB holds hundreds of labels. A call that was refused at its deadline also gave up its turn while its work went on.

**Fix.** A call of over 8 keys takes a turn once it is decoded. Late work keeps its turn until it ends, or gets one of four further turns that are only for such work. Without those, four late batches would shut out their own repeats.

**Cost.** One client has at most four such calls of each kind under way at a coordinator, and four late ones.

**Test.** `TestShortListsTakeTurnsAndLateWorkKeepsOne` in `internal/node/apiserver`.

**Since replaced.** A call about freezes now [waits for its answer](../waiting-for-freezes.md), and no work is late. The test is now `TestShortListsTakeTurns`.

State: fixed
