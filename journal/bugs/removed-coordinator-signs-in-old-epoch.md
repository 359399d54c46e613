# Coordinators that were all replaced during a succession went on signing in the old epoch

**Found by** a model tester.

**How it showed.** After a handover, one revision of the successor replaced both coordinators, and was installed everywhere. A removed one still signed through the old epoch, which `status` did not show.

**Cause.** Old parties heard of a successor's revisions only from a coordinator that both epochs list, and none was left. They refused the revision from their own manifest's file.

**Fix.** A running old party takes the removals from such a file, stores them and tells its peers, if it knows that successor already. It still reports that the file is not its own. `manifest sign` says when that step is needed, and `status` names each epoch that it cannot see.

Refusing such a revision was turned down: it would keep the operators from removing their only coordinator when it is stolen.

**Cost.** In this case the operators must install the revision on the old parties, and then put their own back. No freeze succeeds until the retirement, since the old epoch cannot confirm it.

**Test.** `TestAnOldPartyTakesASuccessorsRemovalsFromItsFile` in `test/e2e`.

State: fixed
