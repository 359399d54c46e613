# Four parties of a third cell signed nothing after one had skipped a revision

**Found by** a model tester.

**How it showed.** Of three cells, none was ever removed. A party of the third was down during two revisions, and came back when only three of its peers were up. Every request got `retry`.

**Cause.** The [fix for a cell that is listed again](relisted-cell-signs-with-frozen-key.md). The manifest dated only the two lowest cells, so the party could not tell that its own had stayed, and waited for a twin or four other peers. So did a party whose cell had become one of the two lowest meanwhile.

**Fix.** A revision says since when each cell has been listed without a break: `listed_since`, left out where the rest of the manifest shows it. The operators sign it, and `manifest sign` refuses a date that an earlier revision contradicts. So a party needs no witness. Counting the party among its own witnesses would have mended only the case in which one had skipped.

**Cost.** Programs of 0.6.0 refuse a manifest that has the field.

One case cannot be told from a relisting. Let R be the last revision that 0.6.0 or an earlier release drafted. A party last saw revision R-2 or an older one, and R does not date its cell back to the revision after that: it is a third or later cell, became one of the two lowest later, or was added by a release that kept no dates. Nothing signed then says that the cell stayed, so the party still waits for a twin or four other peers. Having every party hold the current revision before the upgrade avoids it, unless an older disk is put back.

**Test.** `TestFourPartiesThatSkippedRevisionsNeedNoOtherCell` in `internal/party/freezes`, and `TestEveryCellIsDatedFromItsLastListing` in `internal/trust/manifest`.

State: fixed
