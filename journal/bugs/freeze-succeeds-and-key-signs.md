# A freeze with the key's present mark succeeded, and froze nothing

**Found by** a model tester.

**How it showed.** The OpenAPI file made `mark` required, so a caller sent back the twelve zeros that `/v1/frozen` gave. The freeze got 200 with `withstands: 3`, and the key signed 20 of 20.

**Cause.** Parties took a change that equalled a target's state for a repeat. A freeze under the zero mark equals the state of a key that was never frozen.

**Fix.** One function, `obeys`, says whether a target is as a change would have it, for certifying a repeat and for acknowledging. For a freeze the target must be frozen. A gateway chooses the new mark of every bearer's freeze, so a frozen key's present mark is no repeat either: that had left the key open to a thaw still on its way. With tags, a freeze under zeros is `invalid`. The OpenAPI file requires no field of a target.

**Cost.** A bearer's freeze that brings marks takes one more round trip to the parties, as one without them always did.

**Test.** `TestAFreezeThatFreezesNothingIsNeitherCertifiedNorAcknowledged` in `internal/party/freezes`, and `TestALateThawOrFreezeUndoesNoLaterChange` in `test/e2e`.

State: fixed
