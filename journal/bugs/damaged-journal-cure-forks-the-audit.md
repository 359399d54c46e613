# The runbook's cure for `storage_damaged` dropped audit records, and made the party look rolled back

**Found by** a model tester (the audit).

30 signatures that were made between the export and the stop were in no export, and the audit had `branched` for good.

**Cause.** The party went on writing to the damaged file, so the end of its chain left with that file.

**Fix.** A journal that finds damage in the file with its last group at once writes a group, empty if need be, to a new one. The store of results leaves a damaged file too. The runbook says to leave damaged results in place, since their other pages are still served.

**Test.** `TestADamagedJournalFileCanBeTakenAway`.

State: fixed
