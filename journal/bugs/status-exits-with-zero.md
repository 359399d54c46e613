# `status` exits with 0 when a cell cannot sign

**Found by** a model's review of what each command's success means.

**Why it is no bug.** The command's job is to report, and it has reported truly. No page says that its exit status is a verdict, and the guides run it in scripts during set-up and successions, when a cell is not yet ready. `/readyz` and `status --safe-to-restart` give verdicts. The operations guide now says so.

State: no bug
