# `audit find` exited with 0 without the parties of an earlier epoch or a removed cell

**Found by** a model tester. With a successor's manifest and one old party's export, 291 of 1,005 signatures had no row, and nothing was said.

**Cause.** Only the present cells of the given manifest were expected to supply exports.

**Fix.** `find` expects every cell of every epoch. It and `verify` also expect the rest of any cell of which one export is given.

**Cost.** A search with only a successor's exports needs `--without-cell`. A manifest does not list removed cells, so one of which no export at all is given still goes unnoticed.

**Test.** `TestASearchExpectsThePartiesOfEarlierEpochs` in `internal/ops/audit`.

State: fixed
