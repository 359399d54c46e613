# After a restart, a coordinator's copy of the freezes fills its thin link, and it signs nothing

**Found by** a model tester.

**Steps.** Freeze 99,000 paths, within the default limit. Give the coordinator 5 Mbit/s each way, with 100 ms of buffer. Sign 20 requests a second, which takes 1 Mbit/s, with a key that is not frozen. Restart the coordinator.

**Result.** It passed `/readyz`, and then 599 and 600 of 600 requests got `retry` in 30 s, with the uplink full. It had not recovered when the runs ended. Before the restart, 100 of 100 were in time. With MBIT=20, it sent 30 MB in 15 s, and 20 of 300 were late (once, on busy cores).

**Cause.** (by reading) `Reminder.LinkUp` (peers/reminder/reminder.go) owes every new link the whole memo, up to 4 MiB, even if the party has it all: 28 MiB for a cell. All seven links send pages of 192 KiB or more at once, unpaced. A page with no answer in 2 s is sent again under a new ticket, and the first answer is then ignored; seven pages take over 2 s at 5 Mbit/s. Each new link then also reads the party's whole log, since the cursor is not kept.

**Test.** `copy-of-freezes-fills-thin-link.mjs`, for `test/open/run`.

State: open
