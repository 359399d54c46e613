# Repeating a failed import hid the loss of other keys

**Found by** a model tester.

**How it showed.** After a rollback of all seven, the coordinator refused the lost labels. An older import was then repeated, and they got second keys.

**Cause.** [The coordinator's note](rollback-of-all-goes-unseen.md) counts runs, and the finished import made up the count.

**Fix.** A coordinator that is in doubt finishes no import.

**Cost.** The import waits until the keys are restored or given up. The note is still a count: operators who allow a withdrawn import again during the doubt, if it has its certificate, make it up too.

**Test.** `TestAFailedImportMakesUpForNoLostKey` in internal/keys.

State: fixed
