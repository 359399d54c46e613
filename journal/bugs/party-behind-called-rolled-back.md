# A party that was cut off or paused during a freeze raised `rolled_back`

**Found by** two of 1,600 [sagas](../sagas.md), before the code was released.

On its return, a coordinator showed it t operators' [tallies](../facts.md) before it had fetched the freeze. One of them was of its own cell, so it said that it had lost something. It now says so only if it falls short of a tally that it signed itself.

Test: `TestSagasThatOnceFailed` in `internal/testing/sim`.

State: fixed
