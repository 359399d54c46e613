# The command line read `--group ""` as the group `default`

**Found by** a model tester (the command line).

With `--group "$GROUP"` and `GROUP` unset, `sign`, `keys show`, `keys create` and `policy disable-key` acted on the default group's key and exited 0.

The SDK reads an empty group as the default, and only a few flags had a check of their own. The wrapper of [bug-repeated-flag-revokes-less](repeated-flag-revokes-less.md)
refuses an empty or blank value for every flag but `--message`, `--prefix` and `--cursor`. It also refuses a value that is another flag of the same command,
which is what an unset variable without quotes leaves: `--group --json` named the group `--json`.

Test: `TestAnUnsetVariableIsRefused` in `internal/ops/cli`.

State: fixed
