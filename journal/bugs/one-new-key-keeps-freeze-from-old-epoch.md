# One key of the successor's keeps a whole freeze from the old epoch

**Found by** a model tester, on real processes.

With the successor down, a call names an old key and a new one. It gets `retry`, and the old key signs.

**Cause.** The old epoch refuses the batch for the key that it lacks, and `askLiving` drops that refusal, so the SDK never halves the batch.

**Fix.** That `retry` now says that a key is lacking, so the SDK, the command and the packages halve the batch. That alone left plain calls to `/v1/freeze`, so a gateway also halves a bearer's call itself, by ID or label, for as long as a freeze may take. It tries one half at a time, so a call costs the parties no more at once than before.

[Hundreds of such keys](many-new-keys-keep-freeze-from-old-epoch.md) outlasted the halving, which was mended later.

**Test.** `TestNeitherALabelNorANewKeyKeepsAFreezeFromTheOldEpoch` in `test/e2e`.

State: fixed
