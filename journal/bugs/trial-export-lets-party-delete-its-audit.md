# A trial audit export let the party delete its records

**Found by** a model tester, on real processes.

An export to a scratch folder, which was then deleted, cost four fifths of the audit. The timer's first export exited with 0.

**Cause.** With no series yet, any `--dir` became the regular one.

**Fix.** Only `--regular` begins a series. One that begins after the party has deleted records exits with 1, whatever an earlier series had.

**Cost.** A schedule without `--regular` that has never run needs the flag. The first export of a series that has moved may exit with 1.

**Test.** `TestOnlyOneSeriesOfExportsLetsRecordsGo` in `internal/ops/audit`, and `TestAnExportFailsOnlyForRecordsThatItKnowsToBeUnexported` in `test/e2e`.

State: fixed
