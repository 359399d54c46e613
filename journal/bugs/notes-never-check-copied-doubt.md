# Once the restored party's disk was gone, no note ended the doubt

**Found by** a model tester, on real processes. No key could be made, though every coordinator ran with its note. No release had it.

**Cause.** Parties that had copied the doubt waited for one that had none.

**Fix.** The notes of all coordinators end a copied doubt too.

**Test.** `TestNotesCheckARestoreWhoseDiskIsGone` in `internal/keys`.

State: fixed
