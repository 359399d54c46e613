# A saga demanded a key of a successor that `succession run` had reported as blank

**Found by** seed 3412 of the [sagas](../sagas.md). The fault was the checker's.

Every party of the successor is wiped before the handover. The keys arrive, but [no party can tell that it has made no others](handover-ends-in-blank-successor.md), so the command exits with 1 and says what to do. The saga read only that the handover had ended.

**Fix.** It reads that report. If the successor was never asked for a key, it follows the advice: it gives each party a `first-start` file, repeats the handover, and demands all that it did before. It fails if a successor that lost no disk is called blank, and retires no old epoch on such a handover.

**Test.** `TestSagasThatOnceFailed` in `internal/testing/sim`.

State: fixed
