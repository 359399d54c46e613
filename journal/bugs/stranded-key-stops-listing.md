# One create that was cut short stopped all listing while a party was down

**Found by** a model tester (backups and cells).

After a restart, a party could not tell whether it had ever shown that key. A key is shown only once its standing is on disk, so one with no such record can be left out. That costs a sync for each run.

Test: `TestAStrandedKeyStopsNoListingAfterRestarts` in `internal/keys`.

State: fixed
