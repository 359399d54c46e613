# Lookups of large messages made a coordinator behind 100 Mbit/s lose its parties

**Found by** a model tester. It was left over from [an earlier fix](large-lookups-break-links.md).

**How it showed.** With 64 lookups of 64 KiB at once, 44 of 384 were answered, and 68 of 593 requests to sign beside them were refused.

**Cause.** All four signers sent each message, on the connection that carries their heartbeats. They then all seemed silent together.

**Fix.** Parties report such a result without its message. The coordinator then fetches that from one of them, 32 at a time, on a connection that nothing else uses in that direction.

The first version fetched for ever when the message had been dropped, as `TestLargeMessagesCostNoSignature` showed. A party now reports only a message whose file it has, and one that has read in vain is not asked again.

**Cost.** A lookup by ID of a message over 2 KiB takes one more round trip.

**Tests.** `TestALargeMessageComesOnceAndNotAheadOfHeartbeats` and `TestALookupOfALargeMessageThatIsGoneEnds` in `internal/testing/sim`.

State: fixed
