# With the successor down, a key that it had disabled was shown as enabled

**Found by** a model tester, on real processes. It came with the fix of [`keys freeze LABEL`](freeze-by-label-misses-old-epoch.md), and no release had it.

**Cause.** A gateway let the old epoch answer any token's read of one key while the successor was down. The old epoch does not know what the successor has disabled, so `keys show` and Vault's read gave the key's address.

**Fix.** The old epoch answers a token only while it gets the gateway's new request IDs, as in 0.8.0. Otherwise the read must be for a freeze, which `keys freeze` says with `oncesig-to-freeze` in its gRPC metadata. A gateway of 0.8.0 ignores that.

**Test.** `TestNeitherALabelNorANewKeyKeepsAFreezeFromTheOldEpoch` in `test/e2e`.

State: fixed
