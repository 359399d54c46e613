# A `volume_note` on the data volume was accepted, and guarded nothing

**Found by** a model tester. It was trying to break [the fix that brought that setting](unnoted-volume-passes-for-new.md). The party later started on the bare mount point.

**Cause.** A volume that the note lies on was left out of it. That is right only if the secret is on that volume too.

**Fix.** Otherwise the party does not start.

**Cost.** None.

**Test.** `TestAPartyThatCannotRememberItsVolumeDoesNotStart` in `test/e2e`.

State: fixed
