# A flipped bit in a migrated job gave wrong answers

**Found by** a model tester, on real processes. A lookup gave an invalid signature, and a `never_signed` job was listed as `signed`.

**Cause.** The migration left the checksum empty, and an empty one was never checked.

**Fix.** It sums each such row into its twin, with SHA-256, since SQL has no CRC-32. A row with neither sum is damaged, and so is an outcome that is no known word and not 64 bytes.

**Test.** `TestAMigratedJobHasAChecksum` in `test/interop`.

**Cost.** The migration reads every row once.

State: fixed
