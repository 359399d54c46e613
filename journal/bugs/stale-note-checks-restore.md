# A coordinator's stale note passed for a check of a restore

**Found by** a model's reading, and shown on a simulated network.

A key is made while one coordinator is down. Every disk is lost, and an older backup is restored. Only that coordinator is started, and the label gets a second key.

**Cause.** Any one note from before the restore ended [the doubt](unchecked-restore-frees-labels.md). But a key is only sure to be in the note of the coordinator that made it.

**Fix.** It takes such a note from every coordinator in the manifest. One still does if a whole party with no doubt agrees, so that restoring a single party waits for no coordinator.

**Cost.** After a loss of every disk, a listed coordinator that is down, or has no note, holds up the making of keys until it is back, or until a restore with `--keys`.

**Left.** Nothing can tell if the note of the coordinator that made the key has itself gone back.

**Test.** `TestAStaleNoteChecksNoRestore` and `TestOneNoteChecksARestoreAmongPartiesThatHaveKeptTheirKeys` in `internal/keys`.

State: fixed
