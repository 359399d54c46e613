# `deriveKey` gave a Bitcoin key a child that nobody can spend from

**Found by** a model tester.

For half of all keys, `deriveKey(parent, "0/5/tr")` returned an Ed25519 point, which encodes as a Taproot address.

**Cause.** The curve defaulted to Ed25519, on which half of all x coordinates decode. Nobody checked the subgroup. Go's `KeyID.Derive` did the same.

**Fix.** With no curve named, all three SDKs refuse a Taproot path. On Ed25519 they refuse a parent outside the prime-order subgroup, which 15 of 16 Bitcoin keys are.

An ID does not show its curve, so one Bitcoin key in 16 still got an Ed25519 child at a path with no `tr`, such as `0/5`. That path is as ordinary on Ed25519, so the curve is [now demanded of every caller](some-bitcoin-keys-pass-for-ed25519.md).

**Cost.** An Ed25519 path such as `tr` or `7/tr` needs its curve named. Deriving takes one more scalar multiplication.

**Test.** The row "no key is derived on a curve that was not named" in `test/interop/calls_test.go`. `packages/derived.jsonl` has the parents.

State: fixed
