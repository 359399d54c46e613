# With too few parties, a listing is refused only after 5 s

**Found by** a model tester (overload).

A question about keys waits for its whole timeout, and the waits of one call add up. There was no time to fix it.

Test, expected to fail: `TestAListingIsRefusedWithinASecond` in `internal/testing/sim`.

State: open
