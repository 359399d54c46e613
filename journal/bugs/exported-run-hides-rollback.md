# An unnoticed run and an export hid a rollback, and `audit verify` saw no lost journals

**Found by** a model, by reading. A restored party ran with no peer, and was then exported. A search of the time before that succeeded, without the lost signatures. `audit verify` exited with 0 wherever `find` said `uncovered`.

**Cause.** The start of the lost time was guessed from the times of exports. `verify` had its own search for gaps.

**Fix.** A peer's record of a rollback says which run had shown what length. The lost time begins at the last exported claim of that history, and is empty if the exports reach that length. All three commands use `trails.addMissing`.

**Cost.** `verify --resume` makes its summaries again, once.

**Test.** `TestARollbackLeavesOutJustWhatNoExportHas` in `internal/ops/audit`. The tests beside it now ask all three commands.

State: fixed
