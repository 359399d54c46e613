# `audit find --path m/0/5/tr` said that nothing was signed

**Found by** a model tester, on real processes.

It exited with 0, though `0/5/tr` had signed.

**Cause.** The path was compared as text.

**Fix.** A path that `Binding.CheckPath` refuses is refused.

**Cost.** None.

**Test.** `TestStoppingABitcoinKeyStopsAllBeneathIt` in `test/e2e`.

State: fixed
