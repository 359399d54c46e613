# An old epoch that was restored after its handover confirmed a freeze, and the successor signed

**Found by** a model tester.

**Cause.** Only a party's own disk said that it had a successor. The coordinator kept a flag, and not the manifest, and only a handover carried freezes onwards.

**Fix.** A coordinator keeps the manifest and the freezes in [one memo](../facts.md), and the parties of every epoch take them before they serve it. So the freeze reaches the successor even if nobody knew of one.

**Test.** `TestSagasThatOnceFailed` in `internal/testing/sim`.

State: fixed
