# A `stamp_life` of over 2 h 51 min was accepted, and not kept

**Found by** a model tester (stored signatures), by reading. It was not run for that long.

A party keeps 512 stamps of each coordinator, which opens one every 20 s. The 513th evicted the oldest, so its IDs got `outcome_unknown` before their time. The setting now has a limit of two hours, which leaves room for the stamps that restarts add.

Test: the table of refused settings in `internal/node/config`.

State: fixed
