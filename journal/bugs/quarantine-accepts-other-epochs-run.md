# During a succession, `policy quarantine` took a run of the other epoch

**Found by** a model tester. With the old epoch's files, the command accepted a run of the new party of the same number, which went on signing.

**Cause.** The check compared only the party's number.

**Fix.** It looks only in the policy's epoch, and names that epoch when it refuses.

**Cost.** None.

**Test.** `TestARunBelongsToAPartyOfOneEpoch` in `internal/ops/oncall`.

State: fixed
