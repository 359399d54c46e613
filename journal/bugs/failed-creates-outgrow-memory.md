# While one party's disk was full, failed creates filled the others' memory

**Found by** a model tester, on real processes.

**How it showed.** After 110 failed calls for 1,000 labels each, a party with four keys took 101 MiB of its 64, and 84 after a restart.

**Cause.** A party that could not write still dealt, so the other six stored every run. Their locks stayed in RAM, uncounted, until their labels were asked for again.

**Fix.** A party whose disk has failed to take a lock writes it again before it deals, and refuses if that fails. Locks count towards the keys' memory after a second, so they raise its alarm and stop new runs at its limit. Parties [finish old runs unasked](failed-create-blocks-capped-client.md).

**Cost.** None while the disks work.

**Test.** `TestARunThatFailedIsFinishedUnaskedAndNoMoreFailMeanwhile` in `internal/keys`.

State: fixed
