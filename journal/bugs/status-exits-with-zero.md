# `status` exited with 0 when a cell could not sign

**Found by** a model's review of what each command's success means.

**How it showed.** It printed `CANNOT SIGN`, and a script that ran `oncesig status && …` went on.

**Cause.** Its exit status said only that it had reported.

**Fix.** It exits with 1 after its report, with `--json` too, if a cell that should take new request IDs cannot sign. Removed cells and other epochs do not count, and neither do alarms, which stay for an hour.

**Cost.** A script that collects the report during an outage must allow for that status.

**Test.** `TestStatusFailsWhileACellCannotSign` in `test/e2e`.

State: fixed
