# The guards let the last disk with the keys go

**Found by** a model tester, on real processes. Seven disks were replaced in turn, each with a read-only `keys/`. Every check and drain passed, and a power cut then lost every key.

**Cause.** A party whose disk refuses keys serves them from RAM. `--safe-to-restart` asked only about lost transcripts, and `party drain` only about the journal and the results. Copies of policies and manifests had the same hole.

**Fix.** A party lists its gaps: for each kind of data, why its disk may not have all of it (`party/unstored.go`, `status.Party.Gaps`). The check fails on any gap, and a drain waits for whatever is only in RAM and then fails.

**Cost.** While keys are being made, a check without `--wait` may catch one on its way to the disk, and fail.

**Test.** `TestEveryGuardNamesEveryGapUntilItIsMended` in `internal/testing/sim`.

State: fixed
