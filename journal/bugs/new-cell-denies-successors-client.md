# A cell added to a successor denies its new clients, and blocks the retirement

**Found by** a model tester, on real processes.

**Cause.** A party without `policies/earlier` took its present policy for the carried one, so every grant since the handover counted as revoked. A replaced disk did the same.

**Fix.** Parties show each other their carried policies. One that has seen no change of its own policy since it had the keys drops what its twin's lacks, or four peers'. A cell that 0.8.0 left in this state mends itself.

**Cost.** One policy crosses each new link between a successor's parties, until the retirement. If every party is restored, none can tell the later grants, and they must be revoked and made again.

**Test.** Three cases of `TestASuccessorObeysWhatItsPredecessorRevokesAndNoMore`, and `TestOnlyEnoughOthersShowThatAGrantIsNew` in `internal/trust/policy`.

State: fixed
