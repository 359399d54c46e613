# `backup verify` passed against a cluster that had lost its keys

**Found by** a model tester (backups and cells).

Runs that the party once held counted as held, and the closing line gave the backup's count. The backup is compared with what the party still has.

Test: `TestABackupIsComparedWithWhatThePartyStillHas` in `internal/keys/backup`.

State: fixed
