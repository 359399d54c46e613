# With no curve named, one Bitcoin key in 16 gets an Ed25519 child

**Found by** a model's reading of [the fix for Taproot paths](offline-derive-gives-unspendable-taproot-key.md).

At a path with no `tr`, such as `0/5`, the SDKs derive on Ed25519 if the parent's bytes are also a key there. Such a child is no Bitcoin address.

**Cause.** An ID does not show its curve.

**Left to try.** Demand the curve of every caller, which breaks all who derive on Ed25519.

**Test.** `TestNoBitcoinKeyGetsAnEd25519Child` in `client`.

State: open
