# Any operator's policy change restarts every operator's wait to retire, and `succession check` says that the party signed

**Found by** a model tester.

**Steps.** Hand over, and wait until operator 1's `succession check` passes. Operator 5 runs `policy disable-key` in both epochs, and installs it. Operator 1 runs the block again.

**Result.** `MISSING the old party's results have expired: it last signed at <the time of the policy change>, by journal/0000000000000000.log, so wait until <a whole KEEP later>; every coordinator must have the successor's manifest`. So a cluster whose operators revoke or disable something once a day never passes with `KEEP=24h`, and they are sent looking for a coordinator that still signs in the old epoch.

**Cause.** `side.quiet` (internal/ops/retire/retire.go) goes by the latest modification time under `journal/` and `results/`. Since this release every party journals every operator's policy versions (`recordPolicy`, internal/party/events.go), and exports too.

**Test.** `revocation-restarts-wait-to-retire.mjs`, for `test/open/run`.

State: open
