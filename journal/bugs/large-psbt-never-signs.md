# The Bitcoin example failed on a large PSBT

**Found by** a model tester.

With 2,200 inputs it gave `Retry` at every run, at an idle gateway.

**Cause.** The first call's time ran while the program made the other sighashes, each of which reads every input.

**Fix.** It makes them all, and then calls `signBatch`.

**Cost.** None. The library's hashing still grows with the square of the inputs.

**Test.** `TestThePSBTExampleTakesWhatWalletsMake` in `test/interop`.

State: fixed
