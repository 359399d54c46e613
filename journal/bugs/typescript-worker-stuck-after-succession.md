# After a succession, the TypeScript worker could not finish a job that was begun before it

**Found by** a model tester (examples).

An old ID needs the old epoch's tags. The example tagged everything for the newest epoch, and `manifest verify --json` showed no other.

**Fix.** That output has `first_cell` and `predecessor`, the manual says where a stamp has its cell, and the example's `Tagger` chooses by it, for approvals too.

**Test.** `TestTypeScriptSignsWithoutAGateway` in `test/interop`.

State: fixed
