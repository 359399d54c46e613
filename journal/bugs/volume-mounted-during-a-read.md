# A note's volume that is mounted while the note is being read is overwritten

**Found by** one failure of `TestAVolumeThatComesLateGivesAndGetsFreezes` in `internal/coordinator/seen`, on busy cores. Thirty repeats passed, so the cause is by reading.

**Cause.** A coordinator looked for its files, found none, and then asked whether their directory was there. A volume that came between the two passed for an empty one.

**Fix.** It asks about the directory first. The window was microseconds, and no test aims at it.

State: fixed
