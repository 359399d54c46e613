# A party started on another epoch's data directory, and wrote over it

**Found by** a model tester, as a lead, and shown on real processes.

**Cause.** A party took every file that it could not open for a damaged one of its own. Only [`doctor`](doctor-passes-foreign-directory.md) looked.

**Fix.** It refuses a directory that has copies of policies, none of which opens. That alone would also stop a party whose copies are all damaged, which must mend itself. So each start leaves an empty file in `policies/`, whose name only that party, cell and secret give, and a directory with that file is its own.

**Cost.** If every copy is damaged before this release first starts, the operator must delete them.

**Test.** `TestNoPartyStartsOnAnotherEpochsDataDirectory` in `test/e2e`. The host in `TestNothingOfSigningCrossesEpochs` now makes that file, so the party still meets all of an old disk.

State: fixed
