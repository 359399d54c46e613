# Peers that had restarted missed a restore that was undone, and `audit find` omitted a signature

**Found by** a model tester, trying [the last fix](restarts-hide-old-disk-after-wipe.md).

Four parties signed on restored snapshots, the other nodes restarted, and the four went back to the disks that they had kept. No alarm was raised, and `audit find` and `verify` exited with 0 without that signature.

**Cause.** A journal was named after its first run, and so all its branches had one name.

**Fix.** Empty files, `journal/*.run`, name the last 256 runs that have had a journal, in place of that name. A peer asks each new incarnation about the last run that it knows to have written.

**Cost.** One empty file for each start. A peer that has missed 256 restarts of a party reports it. A host can edit the list, so it shows mistakes, and hides nothing that the other checks show.

**Test.** `TestAPeerThatNeverMetTheOldDiskReportsItsReturn/after_a_restore` in `internal/testing/sim`. An answer also shows that a beat is fresh, so the planted break of stale beats now removes both checks.

State: fixed
