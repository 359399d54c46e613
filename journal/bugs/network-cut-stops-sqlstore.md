# A network cut stopped a sound `sqlstore` for good

**Found by** a model tester, on real processes.

After 8 s without packets to PostgreSQL, every `SignJob` was refused until `AcceptLoss`.

**Cause.** A mark that had timed out arrived late, and lowered its writer's row.

**Fix.** The row keeps the greater number.

**Cost.** None.

**Test.** `TestAMarkThatArrivesLateStopsNoSQLStore` in `test/interop`. The tester's script, in [the patch](../cases/late-finds.patch), failed four times in five, and holds through ten cuts.

State: fixed
