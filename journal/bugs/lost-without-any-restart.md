# A returned signature was lost when its stamp closed while one of its signers was out of reach

**Found by** a model tester (stored signatures).

A coordinator was cut off as it answered, and three parties were frozen until the stamp had closed. 30 of 670 returned signatures were lost.

Only the signers' memory could rebuild them, and a closing seat waits five seconds for that. With [rule 30](../stored-before-given.md) such a signature is never returned: its caller gets `retry`. A seat still gives its orphans up, which can leave an ID in doubt and loses nothing that a program has.

Test: `TestNoSignatureIsGivenWhileOnlyOnePartyCanStoreIt` in `internal/testing/sim`.

State: fixed
