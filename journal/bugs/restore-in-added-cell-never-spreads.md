# After every disk is lost, a restore in a cell that was added since the last key brings nothing back

**Found by** a model tester.

**Steps.** Make a key. Add cell 1. Export, and lose every disk. Restore party 1 of cell 1, and start parties 1 to 4 of both cells. With ALL=1, restore all seven of cell 1, and start all fourteen.

**Result.** `retry` for all 45 s. Only restored parties have the key, and they say "start a cell that stayed", though cell 0 runs. With ALL=1 callers are told to "restore the latest backup".

**Cause.** Two fixes wait for each other. The restore calls `AwaitTwin`, so the party is `PassedOver` and hands no key on. Since `empty-twins-vouch-for-relisted-cell`, `vouch` (internal/party/freezes/cells.go) refuses while the twin has no keys.

**Test.** `restore-in-added-cell-never-spreads.mjs`, for `test/open/run`.

State: open
