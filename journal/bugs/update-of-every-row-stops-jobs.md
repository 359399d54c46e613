# An `UPDATE` of the whole table of jobs stops them

**Found by** a model, reading the code. `TestAnUpdateOfEveryRowStopsJobsUntilItIsAccepted` in `test/interop` confirms it.

A store notices a restored dump because another transaction has written the row with its identity. An `UPDATE` of every row does that too, and may itself put back old values. The row is the same either way, so rule 34 asks for its owner's word. The refusal names `jobs accept-loss`, after which every job is there. An `UPDATE` that leaves that row out stops nothing, and the manual gives the condition.

A trigger could tell the two apart, but a dump of the table alone would then not load without its function, and an `UPDATE` from a backup would pass.

[Marks](../job-store-layout.md) have since replaced that guess at gateways, and the test went with it.

State: no bug
