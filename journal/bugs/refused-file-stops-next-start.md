# A restart was called safe for a party that could not start again

**Found by** a model's review of the manual's warnings.

**How it showed.** A party that is given a damaged policy or manifest runs on with the last one. `status --safe-to-restart` passed it, though it does not start with such a file.

**Cause.** The refusal was only in the log and in a metric.

**Fix.** A party's status has `file_refused`, and `--safe-to-restart` fails for that party until the file is right.

A node that is restarted anyway still refuses to start, and names the file. The file may be a revocation that was cut short, and a start that succeeded would tell its operator that it holds. A coordinator stores no earlier version.

**Cost.** An older file, with which the party would start, also holds up its restart.

**Test.** `TestNoRestartIsSafeForAPartyThatHasRefusedAFile` in `test/e2e`.

State: fixed
