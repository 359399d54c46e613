# Four parties that were rolled back to before a key called it unknown

**Found by** a model's review of key generation.

**How it showed.** Four hosts put back disks from before a key, while the other three parties are out of reach. The key got `unknown_key`, and was left out of listings, until one of those was back. Its label gets no second key, since making one takes all seven.

**Cause.** A party took its disk and three peers' for the latest. Only a coordinator that ran throughout could tell otherwise, since the parties' counts of runs [had fallen](rollback-doubt-needs-all-four-heard.md). To one that started later, the rollback looked like a power cut just before the key. This was taken to have no fix, but `retry` is right in both histories.

**Fix.** A party calls no key unknown or outlived, and lists none, until it has caught up with all six peers since its start, or with one that has. The refusal names the parties. A lost one counts as heard once it starts on an empty disk, and a succession needs only four. The coordinator's check stays, for forks that have run since before the key.

**Cost.** After a power cut from which a party does not return, listings and mistyped keys get `retry`. A party that withholds its catalog can keep that up until a succession. Keys that the parties have sign with any four.

**Test.** `TestACoordinatorThatStartsAfterARollbackHidesNoKey` and `TestARequestForAnUnknownKeyIsInDoubtUntilEveryPartyIsHeard` in `internal/keys`, and `TestAKeyIsNotUnknownThoughEveryPartyInReachHasLostIt` in `internal/testing/sim`.

State: fixed
