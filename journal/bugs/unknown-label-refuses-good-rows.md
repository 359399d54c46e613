# One unknown label made a gateway refuse sound requests by label

**Found by** a model tester (clients), in the fix for [batches with many labels](label-batch-hangs.md).

While keys are being made, a party asks its peers before it calls a label unknown. It held its whole answer meanwhile. With one party 320 ms away, the labels that it had found came too late, and 70 of 500 sound requests got `retry`.

An answer that has found some label now waits 100 ms at most. The unknown label then gets `retry`, and `unknown_key` at its next try.

Test: `TestALabelThatIsInDoubtDoesNotHoldUpTheOthers` in `internal/keys`.

State: fixed
