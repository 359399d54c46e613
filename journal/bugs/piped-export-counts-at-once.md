# An export to standard output counted as a safe copy at once

**Found by** a model's reading, and shown by the test below on real processes.

`audit export --out - --regular` moved the party's mark as soon as it had written. If the upload behind the pipe then failed, or the output lay on the journal's own device, the party deleted records that nobody had.

**Cause.** A pipe was believed, since nothing could be learned of it.

**Fix.** A piped export counts once a later one is given it with `--after`, which checks that it is whole and signed. That file is then judged [like any other](export-on-own-device-counts-as-safe.md) by its device. To refuse `--regular` with a pipe would have been shorter, but would stop the exports of scripts that follow 0.8.0's manual.

**Cost.** Records go one export later. A script that pipes the whole journal each time, with no `--after`, frees nothing. It is told so, and the party raises `export_overdue`.

**Test.** `TestAPipedExportCountsOnlyOnceItHasComeBack` in `test/e2e`.

A second tester found two faults in that fix. The same `--after` twice passed for a file that had been moved off the journal's device, which that test now tries. And with no `--after`, the command resolved its working directory, and failed in one that it might not enter. Only the tester's script shows the second.

State: fixed
