# Freezes that a coordinator learned before its note's volume was mounted never reached that volume

**Found by** a model tester.

**Cause.** On reading the volume, it took all that was in RAM for written.

**Fix.** A file beside the note counts as written only if this process wrote it.

**Test.** `TestAVolumeThatComesLateGivesAndGetsFreezes` in `internal/coordinator/seen`.

State: fixed
