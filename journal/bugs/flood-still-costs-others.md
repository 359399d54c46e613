# A flood that fills the room still has a cost for other clients

**Found by** a model, while [keeping floods from others' signatures](flood-shortens-retention.md). Each case takes a room that is too small for the load and the retention. They showed in tests of the store, in `internal/party/results`.

Two cases lost signatures, and one closed other clients' stamps early. All ended when [nothing was deleted for room](../nothing-deleted-for-room.md) any more. `TestAFullDiskClosesNoStamp` in `internal/party/requests` shows the last.

**What is left** loses no signature.

- Others' details go, so a lookup by ID alone gets `message_dropped` or `message_needed`. A retry gets its signature. A file of details has all clients', and goes whole. Clients would have to be parted as they are written. `TestAFloodCostsNoOtherClientItsDetails` is expected to fail.
- A flood keeps its room until its signatures expire, and leaves the others about 3% of it. The store cannot tell a flood from a main client, so only a cap that the operators set for each client could protect more.

State: open
