# A host in a restart loop costs the other parties nonces and CPU

**Found by** reading the protocol's code against its rules.

**How it shows.** Each restart ends the party's lanes. Coordinators lease commitments in the new ones, so each other party makes fresh nonces: 71 blocks a restart, with three coordinators.

**Why it has no fix.** Any four parties must be able to sign within 250 ms, whichever three fail next. That takes commitments at the coordinators in every lane, before the failure. A party that has just restarted again may be one of the last four, and a lane's nonces cannot outlive it.

**What it costs.** Such lanes get only what is leased, and nothing from the reserve, so the loop drains no pool.

**Test.** `TestAHostThatKeepsRestartingDrainsNobodysReserve` in `internal/testing/sim`.

State: no fix
