# `audit find` exited with 0 for a time that a cell's exports did not reach

**Found by** a model tester, on real processes. A cell signed a payment and lost all its disks. A search of that time found nothing, and succeeded. So did one of a time that two parties' exports missed by under an hour.

**Cause.** A party's exports were measured only against those of its own cell, and never against the question.

**Fix.** Exports must reach `--since` and `--until` exactly. Without `--until`, a listed cell's must end within an hour of any cell's, and the command prints how far they go. `--without-cell` excuses only exports that are not there; it used to hide that cell's gaps too.

**Cost.** An `--until` later than the exports fails.

**Test.** `TestASearchBeyondAllOfACellsExportsFailsUnlessTheCellHadEnded` and `TestASearchUpToATimeFailsIfTwoPartiesExportsEndJustBeforeIt` in `internal/ops/audit`.

State: fixed
