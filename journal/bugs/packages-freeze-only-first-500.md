# While a cell was down, only the first batch of a freeze was sent

**Found by** a model tester.

Of 600 targets, the last 100 went on signing in the living cell, however often the call was repeated.

**Cause.** The packages ended at the first batch's error, and that batch always got `retry`. The Go SDK did the same past 1,000 targets if its context had a deadline, which the first batch used up.

**Fix.** Batches take turns: each is sent before any is repeated, and the first error comes at the end. A batch keeps its marks between its turns.

One unknown key likewise stopped the rest of its batch, in all three SDKs. The refusal does not say which, so they halve the batch until it is alone, and name it. They do the same for a key that gets `retry` because the parties cannot tell whether it exists, which a model tester then found. A thaw still ends nothing unless it can read every target.

**Cost.** About 20 more calls for an unknown key. A list of nothing else takes the whole timeout to fail.

**Test.** The rows "every batch is frozen while a cell is down" and "an unknown key stops no other's freeze" in `test/interop/calls_test.go`.

State: fixed
