# The guard let a disk go that others waited to copy from

**Found by** reading the guard.

**How it showed.** Party 1 had a new disk and was waiting to copy from party 7, which was down. `status --safe-to-restart --party 7` passed. Replacing that disk would have lost every signature that only those two had stored.

**Cause.** The guard could not tell a start from a replacement, and passed so that the party could be started. It also took a party that did not answer for one with no signatures in an older format.

**Fix.** It assumes that the disk will be replaced, and that a silent party has whatever another has. `--disk kept` and `--disk lost` say that the restart costs no disk.

**Tests.** `TestNoDiskMayGoWhileItsSignaturesMayBeOnNoOther` and `TestAPartyThatIsDownMayStartIfThatCostsNoDisk` in `internal/ops/oncall`, and `TestStatusSaysThatAPartyIsStillCopying` in `test/e2e`.

State: fixed
