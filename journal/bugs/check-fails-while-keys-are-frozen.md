# `succession check` failed while owners froze keys

**Found by** a model tester, on real processes. At three freezes a second, 28 of 28 checks said that the old backup lacked some.

**Cause.** An old epoch takes every freeze until it retires, and the check read its party's disk after the exports. [The same fault with keys](check-fails-while-keys-are-made.md) had been mended only for the new party.

**Fix.** The check reads both parties before it exports.

**Test.** `TestTheRetirementCheckDoesNotMissFreezesThatAreMadeMeanwhile` in `test/e2e`.

State: fixed
