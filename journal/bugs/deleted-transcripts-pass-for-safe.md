# `--safe-to-restart` said safe for a minute after transcripts were deleted

**Found by** a model tester (backups), and then shown in a test.

**How it showed.** A running party counted no lost transcript until its next slow scrub, so the guard passed meanwhile.

**Cause.** Only that scrub looked for files that had gone.

**Fix.** A party lists the directory before it gives a coordinator its status, and counts all that lay in a missing file. It looks at most once a second, or less often if it has thousands of files, and waits 50 ms at most for its disk. Damage inside a file is still found by the scrub.

A first try looked each second, asked or not. That left a second's gap, and its extra jobs changed every simulated history. One seed of `flood-full-links` then signed 27,912 in its worst second, against a bar of 28,000; that case's seeds lie between 28,200 and 29,800 otherwise.

**Tests.** `TestTranscriptsThatGoFromUnderRunningPartiesAreAllMissedAtOnce` in `internal/keys`, and `TestAPartyLooksForLostTranscriptsBeforeItGivesItsStatus` in `internal/testing/sim`.

State: fixed
