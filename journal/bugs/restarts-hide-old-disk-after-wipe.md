# Peers that had restarted missed an old disk that was put back after a wipe

**Found by** a model tester. Four parties signed on new disks, the other three restarted, and the four went back to their old disks. No alarm was raised, `audit find` omitted the signature, and it and `verify` exited with 0.

**Cause.** The [first fix](old-disk-after-wipe-raises-no-alarm.md) needed a peer that remembered the old disk's last run.

**Fix.** An empty file, `journal/*.origin`, names each journal after its first run, and beats carry that name. Another name, after claims were shown, is a rollback, unless the journal ends in a run that the peer knows to be current. A journal of an earlier release is named at its next start.

**Cost.** Five bytes in each beat, and one file. A party that loses only that file, and restarts twice unseen by a peer, is reported by it. As with any rollback, some peer must have run throughout the exchange of the disk.

[A list of runs](undone-restore-goes-unseen.md) has since replaced that file.

**Test.** `TestAPeerThatNeverMetTheOldDiskReportsItsReturn` in `internal/testing/sim`.

State: fixed
