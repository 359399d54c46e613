# Two `manifest sign` commands at once each signed a rival revision

**Found by** a model tester (backups, cells and successions), as a lead.

**How it showed.** Two commands with one admin key, started together on two drafts of one revision, both succeeded. Four operators who did so would complete both rivals.

**Cause.** Each command read the operator's record before the other wrote it. The commands that sign policies locked the admin key, and this one did not.

**Fix.** Every command that signs with an admin key takes it through one function, which locks it.

**Test.** `rivals.txtar` in test/setup.

State: fixed
