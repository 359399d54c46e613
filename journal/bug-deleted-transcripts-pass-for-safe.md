# `--safe-to-restart` said safe for a minute after transcripts were deleted

**Found by** a model tester (backups), and then shown in a test.

**How it showed.** A running party counted no lost transcript until its next slow scrub, so the guard passed meanwhile.

**Cause.** Only that scrub looked for files that had gone.

**Fix.** A party lists the directory each second, and counts all that lay in a missing file at once. A directory from a release that kept a file for each run waits a second more for each thousand files. Damage inside a file is still found by the scrub.

**Test.** `TestTranscriptsThatGoFromUnderRunningPartiesAreAllMissedAtOnce` in `internal/keys`.

State: fixed
