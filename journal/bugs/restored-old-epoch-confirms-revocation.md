# `policy await` passed in an old epoch that was restored after its handover, and the successor signed

**Found by** a model tester.

**Cause.** It went by the parties' word, and they had forgotten their successor.

**Fix.** A coordinator keeps the successor's manifest in [one memo](../facts.md), and the parties take that before they answer. If nobody knows of the successor, [it obeys the revocation](../revocations-across-epochs.md).

**Test.** `TestSagasThatOnceFailed` in `internal/testing/sim`.

State: fixed
