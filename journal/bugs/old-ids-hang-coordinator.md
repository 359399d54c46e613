# Retrying a batch of old IDs froze the coordinator for up to 24 s

**Found by** a model tester (overload).

Each reply about each of 1,000 closed stamps sent every waiting request through a linear search again. The replies of one millisecond share one look, and the search is a map.

Test: `TestIDsOfManyClosedStampsCostWorkInProportion` in `internal/testing/sim`.

State: fixed
