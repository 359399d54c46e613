# An interrupted restore left a party sure that it had every key

**Found by** a model, by reading.

**How it showed.** Every disk was lost, a stale backup was restored, and the party was started once. The restore of the latest backup was then interrupted. The parties started, and a label of that backup got a second key.

**Cause.** A restore withdrew the earlier word beforehand only if the mark `keys/restored` was there, and a start removes that.

**Fix.** It also does so if the backup has any transcript that the party lacks.

**Cost.** After such a restore leaves labels in doubt, the party must hear from whole peers or be restored again. After one that is cut short, [peers are not enough](failed-restore-regains-word-from-peers.md).

**Test.** `TestARestoreThatFailsWithdrawsAnEarlierOnesWord` in `internal/keys`, in the case "is interrupted after a start". It gives a second key without the fix.

State: fixed
