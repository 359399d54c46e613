# One client's made-up stamps could shut out IDs of other coordinators' stamps

**Found by** a model tester, by reading.

A coordinator knew of at most 8,192 stamps, and kept one that no party had described for a second or two. While a client kept that full, any request with a further stamp got `retry`.

A full book now forgets the older half of those that nobody has described. A request that holds one of them goes on without its description, as it would before that came.

Test: `TestAFloodOfUnknownStampsLeavesRoomForAnother` in `internal/coordinator/stamp`.

State: fixed
