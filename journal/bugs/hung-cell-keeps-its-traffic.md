# A cell whose storage hung kept its coordinators, which said that they were ready

**Found by** a model tester, on real processes.

**How it showed.** All seven data directories of a cell were on one frozen volume. For a minute its coordinator refused every call beside a sound cell, and its `/readyz` gave 200.

**Cause.** A coordinator counted a cell as able to sign if any lane had nonces.

**Fix.** A party's heartbeat says when its journal has had claims to sync for 3 s, and has synced none. With fewer than two other parties ready, no signature can be stored. The coordinator then gives out another cell's stamps, and is not ready if it has none.

**Cost.** One byte in a heartbeat. An idle cell is found out only by requests, and those of the first 3 s get `retry`.

**Test.** `TestACellIsHungOnlyWhileTooFewDisksAnswer` in `internal/testing/sim`.

State: fixed
