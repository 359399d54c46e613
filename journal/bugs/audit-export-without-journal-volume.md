# `audit export` signed an empty export while the journal's volume was away

**Found by** a model tester (the audit).

That export was a `rolled-back` finding for good, though the journal was whole.

**Cause.** A missing or empty `journal/` passed for that of a party that had never signed.

**Fix.** With no journal file, the export fails if `journal/` is a dangling link, or lacks the anchor that the party had left there.

**Test.** `TestNothingIsExportedWhileTheJournalsVolumeIsAway`.

State: fixed
