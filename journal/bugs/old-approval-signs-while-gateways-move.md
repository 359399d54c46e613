# Just after a succession, the old epoch's approval still signed

**Found by** the gate, once, on a busy machine with the race detector: `TestNeitherATokenNorASecretGetsMoreThanTheApprovedJobs`.

**Cause.** Each gateway moves its new IDs to the successor by itself, once that has been able to sign for a moment. The test waited until each of two clients had a new stamp, and both may have theirs from the second gateway. Its job could then go to the first, which rightly had the old epoch sign it, under an approval that was made for that epoch. A gateway that has moved never goes back, and a retired epoch signs nothing.

**Change.** The test now also waits for each gateway by itself. With the first gateway paused through the move, the old test failed in that way twice in two runs, and the new one passed both. What it demands afterwards is the same.

State: no bug
