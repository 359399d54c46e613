# With the fourth party 500 ms away, a job was signed and stored, but never returned

**Found by** a model tester.

A job and a Transit call got `retry` at all 11 tries, while a lookup gave the signature.

**Cause.** A repeat that the store answers needs the key's finding and then its group's freezes. An idle gateway first made a third trip, to learn whether its client may write. No try kept anything for the next.

**Fix.** A gateway remembers the groups of up to 4,096 keys for each client, and asks both questions at once. It uses the freezes only if the fresh finding names that group. If the first question takes over 150 ms, it asks the other two beside it.

**Cost.** Those questions are wasted on a new job. A far job may take three tries.

**Test.** `TestAJobEndsThoughACallHasTimeForOnlyOneTrip` in `internal/node/jobs`.

State: fixed
