# A note that showed a loss ended the doubt about a restore

**Found by** a model tester, on real processes. After a stale restore, one coordinator's note proved the loss. The parties restarted while it was down, and another made a second key for a label.

**Cause.** A note counted as a check once it had been judged, whichever way. The marks then went, and the proof was only in memory.

**Fix.** Only a note that shows no loss counts. An operator who gives the keys up now deletes the marks too.

**Left.** Removing the absent coordinator from the manifest ends the doubt by the other notes, with no warning.

**Test.** `TestANoteThatShowsALossChecksNoRestore` in `internal/keys`.

State: fixed
