# One key of the successor's keeps a whole freeze from the old epoch

**Found by** a model tester, on real processes.

With the successor down, a call names an old key and a new one. It gets `retry`, and the old key signs.

**Cause.** The old epoch refuses the batch for the key that it lacks, and `askLiving` drops that refusal, so the SDK never halves the batch.

**Left to try.** Put `service.LacksKey` in that `retry`.

**Test.** `test/open/testdata/campaign/one-new-key-keeps-freeze-from-old-epoch.mjs`.

State: open
