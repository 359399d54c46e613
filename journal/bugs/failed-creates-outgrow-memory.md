# While one party's disk is full, failed creates fill the others' memory, for good

**Found by** a model tester.

**Steps.** Set `memory = "64 MiB"`. Fill party 1's `keys/` volume. Make 110 calls for 1,000 new labels each; all get `retry`. Free the volume, and restart party 4.

**Result.** With 4 keys it takes 101 MiB, and 84 after the restart. After 145 calls, the sound parties took 134 to 152. It reports 2 KiB for keys, and no alarm. Growth has no bound, so under a cgroup all seven would be killed, and load it again at each start.

**Cause.** A party that cannot write still deals (`internal/keys/create/deal.go`), so the other six store each run. Those locks stay in RAM until their labels are asked for again. `Pinned` leaves them out (`store/memory.go`), so `full` never refuses, and `loadLocks` reads all (`store/locks.go`).

**Test.** `failed-creates-outgrow-memory.mjs`, for `test/open/run`.

State: open
