# Two rival revisions gave a label a second key

**Found by** a model tester (backups, cells and successions).

**How it showed.** Each rival removed one of the two cells. A key that was made under the first was unknown under the second, with no disk lost.

**Cause.** That of [rival revisions](rival-revisions-with-url.md).

**Fix.** The same. No party can catch this, since the cell that returns may have been down throughout; only the operators who signed both know.

**Test.** `TestAnOperatorSignsNoRivalOfARevisionThatIsNotInstalledYet` in test/e2e.

State: fixed
