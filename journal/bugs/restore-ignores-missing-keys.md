# `backup restore --keys` took a backup that lacked some of those keys for whole

**Found by** a model tester (backups), by reading, and then shown in a test.

**How it showed.** The restore succeeded, and the labels of the missing keys could get second keys.

**Cause.** The list served only to choose between two keys of one label.

**Fix.** A listed key that the backup lacks is reported, the command exits with 1, and the party is not taken to have every key.

**Test.** `TestABackupThatLacksAListedKeyIsNotWhole` in `internal/keys`.

State: fixed
