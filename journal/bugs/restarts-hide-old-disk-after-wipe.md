# After peers restart, an old disk that is put back after a wipe raises no alarm, and the audit passes

**Found by** a model tester.

**Steps.** Move parties 1 to 4 to empty disks in turn, by the guards. Have them sign a payout. Restart parties 5 to 7 and the coordinator in turn. Put the four old disks back in turn. Export all, and search for the payout.

**Result.** No node logged "an older journal". find: "nothing in these exports matches", 0. verify: "No findings, and every chain is whole", 0.

**Cause.** `shown.runs` and `outdated` (internal/peers/presence/journals.go) are only in memory. A restarted peer meets the new disk's run, but never hears of the old disk's. `Judge` accuses only a `JournalAfter` that it knows to be outdated, and the old journal is the longer.

**Test.** `restarts-hide-old-disk-after-wipe.mjs`, for `test/open/run`.

State: open
