# With the fourth party 500 ms away, a job was signed and stored, but never returned

**Found by** a model tester.

A job and a Transit call got `retry` at all 11 tries, while a lookup gave the signature.

**Cause.** A repeat that the store answers needed the key's finding and then its group's freezes. An idle gateway first made a third trip, to learn whether its client may write. No try kept anything for the next.

**Fix.** [One question](repeated-jobs-of-many-groups-never-end.md) now gives both. If an idle gateway's first takes over 150 ms, it asks that one beside it.

**Cost.** That question is wasted on a new job. A far job may take three tries.

**Since then** [one question](../may-this-client-sign.md) has replaced that.

**Test.** `TestAJobEndsThoughACallHasTimeForOnlyOneTrip` in `internal/node/jobs`.

State: fixed
