# `backup export` succeeded at a party that lacked the freezes

**Found by** a model tester, on real processes. A party that had missed 2,000 freezes was exported from as soon as it started. After a restore, a frozen key signed.

**Cause.** Export and verify asked the running party only whether it had every key.

**Fix.** Freezes are among a party's gaps (`freezes.Keeper.Unstored`): it must have read every peer's log since it started, and be able to write its own. Before it answers at `/keys`, it also reads the logs of t-1 peers to their ends again. Freezes are compared both ways, so verify also notices a cluster that has lost some.

**Cost.** One more round trip in each export and verify.

**Test.** `TestEveryGuardNamesEveryGapUntilItIsMended` in `internal/testing/sim`, and `TestFreezesAreComparedBothWays` in `internal/keys/backup`.

State: fixed
