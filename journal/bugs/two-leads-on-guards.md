# Two leads on what a party does not check

**Found by** a model's reading of the code and the manual.

**`--safe-to-restart` takes no lock.** Operators who pass it at the same moment lose nothing, since it demands that every party has all its data, and `party drain` then needs four others that are staying. It was tried on real processes, under light load. Each party whose drain passed lost its disk, and stayed down for 30 s.

| Drains at once | Passed | Signatures lost |
|---|---|---|
| 2 | 2 | 0 of 6,602 |
| 3 | 3 | 0 of 6,592 |
| 7 | 0 | 0 of 5,627 |

They do lose their reserves of nonces, which is why the manual asks them to agree an order.

**A party stores a result without looking for its key, if the client has every group.** Only a dishonest coordinator publishes such a result, and it needs that client's tag. The two could as well fill the same ID and room with a real key. Nobody is shown the result, since every lookup judges its key.

**Test.** `TestAResultUnderAKeyThatDoesNotExistIsShownToNobody` in `internal/party/check`.

State: no bug
