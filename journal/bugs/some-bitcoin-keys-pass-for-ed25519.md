# With no curve named, one Bitcoin key in 16 got an Ed25519 child

**Found by** a model's reading of [the fix for Taproot paths](offline-derive-gives-unspendable-taproot-key.md).

At a path with no `tr`, such as `0/5`, the SDKs derived on Ed25519 if the parent's bytes were also a key there. Such a child is no Bitcoin address.

**Cause.** An ID does not show its curve, and the calls had a default.

**Fix.** `deriveKey` and `derive_key` need the curve, and Go's `KeyID.Derive` has gone, for `Curve.Derive`. The three patterns for Taproot paths went with the default.

| Weighed | Why not |
|---|---|
| Demand it only of a parent that is a key on both curves | That is half of all Ed25519 keys. A program would pass its tests, and fail on a customer's key. |
| Demand it only at a path of numbers | `1042` is the manual's own Ed25519 path, and a Bitcoin key at `alice` or `0/5/` would still get a child. |

**Cost.** Every program that derives on Ed25519 must name it. Go and TypeScript show that when they compile, and JavaScript and Python at the first call. Two testers' scripts need [a patch](../cases/derive-needs-curve.patch).

**Tests.** The row "no key is derived on a curve that was not named" in `test/interop/calls_test.go`, and `TestNoChildIsDerivedWithoutACurve` in `client`.

State: fixed
