# `policy init` dropped disabled keys and approvers with only a note

**Found by** a model's review of 0.8.0's defaults.

**Cause.** `--lost` fetched the last policy's guards from the parties, but `--offline`, which other commands take too, skipped that. So did any `--version` without `--lost`.

**Fix.** Every policy that begins above version 1 takes the guards from the parties, or fails. Only `--drop-guards` does without.

**Test.** `test/setup/testdata/approver.txtar`.

**Cost.** Scripts that used either form need the flag, or the cluster's URL.

State: fixed
