# One party in a crash loop made the other six drop signatures that had just been returned

**Found by** a model tester (stored signatures).

Each return of the party made every coordinator open a stamp. From the 513th, each new one evicted the oldest at once, and results that were on their way to it were ignored. 14 of 21,444 returned signatures were lost.

With [rule 30](../stored-before-given.md), a party acknowledges no row for a seat that it has dropped, so that signature is not returned.

Test: `TestAPartyAcknowledgesOnlyTheRowsThatItHasSynced` in `internal/party/requests`.

State: fixed
