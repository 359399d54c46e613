# The gate holds back proof of lost keys, and a label gets a second key

**Found by** a model tester, on real processes.

Coordinator 1 had kept 60,000 freezes, and the tallies of a newer key. Every party was restored from an older backup. Coordinator 2, which had been down, made another key for that label.

**Cause.** The gate took tallies for a request, so they waited until all of that link's freezes were copied. A link with an empty note was served at once.

**Fix.** Tallies pass the gate. A party that starts also serves no coordinator until the others have had half a second to link up, as [the design](../facts-before-requests.md) explains.

**Cost.** While a listed coordinator is down, parties that all start together serve after half a second at the earliest.

**Test.** The saga of this name in `TestSagasThatOnceFailed`.

State: fixed
