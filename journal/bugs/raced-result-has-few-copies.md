# A signature whose ID was raced by another message was not stored by every party

**Found by** the independent checker, once [its excuse](../excuses.md) for this was taken out.

**How it showed.** Three messages raced for one ID, and one was signed. Eleven seconds later three disks were wiped, and a lookup by ID alone got `message_needed`. An ID that was not raced survives that, since every party stores its result.

**Cause.** A seat that had met another message first ignored the result, so only the four signers were sure to have it.

**Fix.** Such a seat stores the result, unless it has released a share for the other message. It notes that message's digest beside the result. If the result proves invalid, the seat is bound to its first message again, so a dishonest coordinator cannot free it to sign a second.

**Tests.** `TestARacedResultReachesEveryParty` and `TestASeatThatMetAnotherMessageKeepsTheResult` in `internal/testing/sim`, and `TestAnInvalidResultOfAnotherMessageLeavesTheSeatBound` in `internal/party/requests`. The checker's excuse is gone.

State: fixed
