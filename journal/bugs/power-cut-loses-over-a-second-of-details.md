# A power cut could lose a little over a second of messages

**Found by** seed 4307 of the simulator, once other changes had moved its timing.

**How it showed.** One signer of a 2-of-3 cluster had a failing disk, and the other lost power 1.005 s after it released its share. A lookup by ID alone then got `message_dropped`. No signature was lost.

**Cause.** Keys and messages were synced once a second, counted from the result's arrival, which is some milliseconds after the share. The simulator's checker allows one second from the share.

**Fix.** They are synced twice a second, which costs a signer one or two more syncs a second. The checker is unchanged. It still does not excuse a signer whose disk fails before it loses power, so two such signers would be a false finding.

**Test.** `TestDetailsOutlastAPowerCutWithinASecondOfTheirShare`.

State: fixed
