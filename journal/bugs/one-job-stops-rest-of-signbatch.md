# One job that kept getting `retry` stopped the rest of a `signBatch`

**Found by** a model tester.

Of 2,000 jobs, the 976 past the first batch got the eighth job's error, and were never sent.

**Cause.** A batch with any job left at its timeout ended the loop.

**Fix.** Batches [take turns](../one-span-for-a-call.md), and an error goes only to its own batch's open jobs.

**Cost.** None.

**Test.** The row "one job that gets retry stops no other" in `test/interop/calls_test.go`.

State: fixed
