# Three more gaps that the guards passed over

**Found by** models, by reading. Each then showed in a test.

| Gap | Cause | Fix |
|---|---|---|
| A log of transcripts that was cut short passed `--safe-to-restart` for minutes | A shorter log hurried the scrub only if the keys had an index. | It always does. |
| With `keys/confirmed` cut short, export succeeded and called confirmed keys unconfirmed | It compared only the number of transcripts with the running party's. | It compares the number that are confirmed too. |
| A copy of a policy or manifest could be lost unseen, while the party acknowledged it | Those files were read only at a start. | They are read every five seconds, and written again with `storage_damaged`. |

**Cost.** Those reads.

**Test.** `TestEveryGuardNamesEveryGapUntilItIsMended` in `internal/testing/sim`, and `TestAnExportMissesTheWordThatKeysAreConfirmed` in `test/e2e`.

State: fixed
