# `jobs prune` did not end while the old traffic was steady

**Found by** a model tester, on real processes.

**Cause.** Each transaction took its cutoff from the clock, and more jobs came of age meanwhile.

**Fix.** The store's clock is read once, in both kinds of store.

**Test.** `TestAPruneLeavesTheJobsThatComeOfAgeMeanwhile` in `test/interop`.

**Cost.** None.

State: fixed
