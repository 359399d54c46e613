# An old party that copied signatures began the wait to retire again

**Found by** a model tester, on real processes.

`succession check` said that it had last signed at its start.

**Cause.** Nearly any file under `results/` counted as a signature.

**Fix.** It goes by the journal's last claim, and by the files only where there is none. Leaving out the copies' files was tried first, and failed: a start also writes the party's own log, from the write-ahead log.

**Cost.** None.

**Test.** `TestTheRetirementCheckNamesWhatIsMissing` in `test/e2e`.

State: fixed
