# A power cut just after a key was confirmed could keep the last disk from refilling its cell

**Found by** seed 1708 of `TestALabelKeepsItsKeyThroughLostDisksRestoresAndSuccessions`.

**How it showed.** The power failed while a key was being made, and every party but one lost its disk. Creating and listing then got `retry` for good, and the advice was to restore a backup.

**Cause.** The party had confirmed the run on its peers' word, and recorded that before the certificate reached its disk. It then took the run for lost, and so was not whole, though it still had the lock.

**Fix.** A run that the party has a lock on is not lost. The lock holds its labels, and a repeat of the call certifies the same keys. Until then that party lists no keys and calls none unknown.

**Test.** `TestAPartyThatHasOnlyALockOnAConfirmedKeyRefillsItsCell` in `internal/keys`.

State: fixed
