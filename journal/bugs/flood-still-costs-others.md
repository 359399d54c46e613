# A flood that fills the room still has a cost for other clients

**Found by** a model, while [keeping floods from others' signatures](flood-shortens-retention.md). Each case takes a room that is too small for the load and the retention. They showed in tests of the store, in `internal/party/results`.

**The two that lost signatures are fixed.**

| Effect and cause | Fix | Cost | Test |
|---|---|---|---|
| Smaller clients that together filled over three quarters of the room lost their oldest, since open stamps could always have a quarter. | The flood is refused. The first fix [counted too late](flood-outruns-the-count-of-clients.md), and [has been replaced](../paying-for-room.md). | The flood gets `retry` for up to 30 s at a time. | `TestAFloodsOpenStampsCostNothingToClientsThatAllButFillTheRoom`, and `TestOnlyAFloodIsRefusedWhenSmallClientsAllButFillTheDisk` in `internal/party/requests` |
| On a volume that another program had filled, the oldest shared files went whole, since a rewrite needs room. | The file's index goes first, and the remainder is written in its place. If that fails for every file, the party deletes nothing more. | It then signs nothing until there is space. | `TestAFullVolumeCostsNoOtherClientASignature`, `TestAProgramThatTakesAllThatIsFreedCostsNoOtherClientASignature` |

**Two are left,** whose tests are expected to fail. Neither loses a signature. Refusing the flood [would end them only by stopping a main client](../paying-for-room.md#what-is-left) on a disk that the manual allows.

| Effect | Cause | Test |
|---|---|---|
| Others' details go, so a lookup by ID alone gets `message_dropped` or `message_needed`. A retry gets its signature. | A file of details has all clients', and goes whole. Rewriting closed files would not do, since a flood's open stamps alone outgrow the room for details. Clients would have to be parted as they are written. | `TestAFloodCostsNoOtherClientItsDetails` |
| Others' stamps close early. | Clients share stamps, and only a closed stamp's signatures can go. To refuse the largest client instead would stop a lone one for ten minutes at a time, which [was worse](../full-results.md). | `TestAFloodClosesNoStampThatAnotherClientUses` |

A flood also keeps the room that it has taken until its signatures expire, so others [can grow by little](../debts-for-room.md#what-it-costs) meanwhile.

State: open
