# A second `party pin` ignored `--like` in silence

**Found by** a model tester, on real processes.

An operator who asked for an empty policy installed the first run's.

**Cause.** The flag was read only if there was no policy yet.

**Fix.** It says that it keeps the policy, and refuses `--like 0` if that allows a client. `succession check` likewise refuses `--old-gone` without `--export-to`.

**Cost.** None.

**Test.** `succession.txtar` in `test/setup`.

State: fixed
