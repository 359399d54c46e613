# A flood that fills the room still has a cost for other clients

**Found by** a model, while [keeping floods from others' signatures](flood-shortens-retention.md). Each takes a room that is too small for the load and the retention.

| Effect | Cause | Test in `internal/party/results`, expected to fail |
|---|---|---|
| Others' details go, so a lookup by ID alone gets `message_dropped` or `message_needed`. A retry gets its signature. | A file of details has all clients', and goes whole. | `TestAFloodCostsNoOtherClientItsDetails` |
| Others' stamps close early. | Clients share stamps, and only a closed stamp's signatures can go. | `TestAFloodClosesNoStampThatAnotherClientUses` |
| Smaller clients that together fill over three quarters of the room lose their oldest signatures. | Open stamps may always have a quarter. | `TestAFloodsOpenStampsCostNothingToClientsThatAllButFillTheRoom` |
| On a volume that another program has filled, the oldest shared files go with all clients' signatures, until one can be rewritten. | Nothing else is left to delete, and a rewrite needs room. | `TestAFullVolumeCostsNoOtherClientASignature` |

**Fixes that have not been tried.** The first needs details to be rewritten too, with the offsets that point to them. The second and third need parties to refuse one client while they serve the rest; without that, the choice is to stop all signing, which [was worse](../full-results.md). The fourth needs room that is held in reserve, which a program that keeps writing can still take.

State: open
