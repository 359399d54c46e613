# `--safe-to-restart` passed over an epoch that its coordinator does not serve

**Found by** a model tester, on real processes. With three old parties down, it succeeded through a coordinator that only the successor lists.

**Cause.** The check judged only what the coordinator showed. One that lacked the successor's manifest, or a revision with a new cell, left those out too.

**Fix.** Without `--epoch`, an epoch that the coordinator cannot see is an obstacle. So is a cell that only the parties' manifest lists.

**Cost.** Through such a coordinator, the check needs `--epoch`.

**Test.** `TestWhatACoordinatorCannotSeeIsNotCalledSafe` in `internal/ops/cli/nodes`.

State: fixed
