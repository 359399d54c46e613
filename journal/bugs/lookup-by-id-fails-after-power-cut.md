# A lookup by ID got `message_needed` though four parties had the signature, and one its message

**Found by** the simulator, in 16 of 600 seeds, once its referee [judged that answer](../excuses.md).

**How it showed.** A party crashed within a second of storing a signature. With just four holders in reach, every lookup by ID alone was then refused.

**Cause.** Keys are synced later than signatures. A party that has only the signature cannot tell whether the client may use its key, so it showed nothing, and three were left to vouch.

**Fix.** The coordinator asks again with the key and the message's hash that the others report. A party whose stored fingerprint matches them vouches as usual.

**Test.** `TestALookupByIDOutlastsOnePowerCut` in `internal/testing/sim`, and the seeds.

State: fixed
