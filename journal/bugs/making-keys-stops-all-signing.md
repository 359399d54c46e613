# Making keys fills every party's volume at once, and nothing is signed

**Found by** a model tester.

**Steps.** Give each party its own 256 MiB volume with 40 MiB free. Make keys, 1,000 to a call, until one call is refused. Sign with an old key.

**Result.** After about 50,000 keys, all seven volumes have under 4 MiB free (margin 12.8). 0 of 20 calls are signed, and 0 of 20 after a restart. Every party stores every key, so like volumes fill together. Keys cannot be deleted, so only more space helps. This may be the stall at 373,000 keys.

**Cause.** `mayDeal` (`internal/keys/create/deal.go`) never looks at free space, so keys are written until a write fails. Signing stops earlier, at half the margin (`internal/party/space/space.go`). The reserve and merges (`internal/keys/index/merge.go`) do check.

**Test.** `making-keys-stops-all-signing.mjs`, for `test/open/run`.

State: open
