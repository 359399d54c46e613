# Given the cluster's URL, operators signed two revisions of one number

**Found by** a model tester (backups, cells and successions).

**How it showed.** Two changes were drafted before either was installed, and all seven operators signed both. The second silently removed a cell that the first had added, and 50 of 50 IDs that were signed there got `outcome_unknown`.

**Cause.** With a URL, `manifest sign` trusted the parties alone, who know nothing of a revision until it is installed. It then overwrote the operator's record of the first draft.

**Fix.** The record is always consulted, unless the parties have a revision at least as high. A record that cannot be written stops the signature, where it used to give a note; an admin key on a read-only medium needs a symbolic link. The same mistake let an old operator sign two rival successors, so those are recorded too. A draft that was written by hand could also keep `keys_since` for a cell that had left, and `sign` refuses that.

**Test.** `TestAnOperatorSignsNoRivalOfARevisionThatIsNotInstalledYet` in test/e2e, `succession.txtar` in test/setup, and `TestARevisionCannotBackdateACell` in internal/trust/manifest.

State: fixed
