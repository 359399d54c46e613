# One slow batch sends all later jobs of both packages to a gateway that denies them, for good

**Found by** a model tester.

**Steps.** List two gateways, of which the second has a secret that the policies do not name. Pause the first for 0.3 s during one `signBatch`. From 2 s later, sign 100 jobs in 10 s.

**Result.** 100 of 100 `Denied`, in TypeScript and in Python.

**Cause.** A batch whose rows are all `denied` has status 200, and `record` returns normally. So the hedge wins, and its gateway becomes the favourite (`attempt` in gateways.ts, `_call_any` in _gateways.py). That gateway then refuses within 120 ms, so no other is ever asked. By reading, any batch that takes over the hedge's wait does it with no pause, and the Solana signer uses only batches.

**Test.** `packages-stay-at-denying-gateway.mjs`, for `test/open/run`.

State: open
