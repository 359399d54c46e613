# A flood's open stamps cost other clients their signatures

**Found by** a model tester, on real processes. Thirty small clients filled 84% of the room, and lost 416 to 504 of their 7,200 signatures to a flood. Tests of the store then showed more. A single large client could lose all that it had, to a slow flood too. And a flood's unexported journal shrank the room, which cost thirty small clients a third of theirs.

**Cause.** The largest client paid for room, by a count that left out files being written and was taken once a second. If that client had nothing to give, the oldest file went, whoever's it was. Nobody was charged for the journal.

**Fix.** [The client that fills the room pays, or is refused](../paying-for-room.md). Rows count as they are written, and no step deletes a file whoever's it is. A coordinator hears whom the parties refuse, so those calls spend no nonce, and their `retry` says why.

**Test.** `shares_test.go` and `TestAFloodsOpenStampsCostNothingToClientsThatAllButFillTheRoom` in `internal/party/results`, `TestAFloodsJournalCostsNoOtherClientASignature` in `internal/party/space`, and `TestAClientOverItsShareIsRefusedBeforeItsNoncesAreSpent` in `test/access`.

State: fixed
