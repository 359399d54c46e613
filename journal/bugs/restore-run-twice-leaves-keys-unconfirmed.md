# A restore that was interrupted and run again left labels and listings at `retry` for good

**Found by** a model tester (backups and cells).

It recorded as confirmed only the runs that this very try had written. It records the standings of the whole backup, so it can be repeated.

Test: `TestARestoreThatIsCutShortAnywhereCanBeRepeated` in `internal/keys`.

State: fixed
