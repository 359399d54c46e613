# A client that has just filled the room loses some signatures if another begins at once

**Found by** a model tester, in the store's own tests.

A client fills 86% of the room and stops. It keeps all 8,200 signatures alone, or if a newcomer begins a minute later. If one begins at once, it loses its oldest 200.

**Likely cause,** by reading. It still [owes](../debts-for-room.md) for the signatures of its open stamps. Alone it is forgiven, but beside a slower client it must leave room for growth, and pays.

**To try.** Forgive a debt by the shares that held when it arose.

**Test.** `TestAClientThatHasJustStoppedLosesNothingToANewcomer` in `internal/party/results`.

State: open
