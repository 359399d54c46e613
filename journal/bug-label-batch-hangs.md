# A batch with many unknown labels is answered after more than a second

**Found by** a model tester (overload).

Labels that are not found together are asked for one by one, 64 at a time. There was no time to fix it.

Test, expected to fail: `TestUnknownLabelsOfABatchTakeFewRoundTrips` in `internal/node/apiserver`.

State: open
