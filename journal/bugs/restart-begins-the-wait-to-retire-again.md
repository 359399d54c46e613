# An old party that copied signatures began the wait to retire again

**Found by** a model tester, on real processes.

`succession check` said that it had last signed at its start.

**Cause.** Nearly any file under `results/` counted as a signature.

**Fix.** It goes by the journal's last claim. A party on a new disk has none, and the other signers' checks then cover for it. Leaving out the copies' files was tried first, and failed: a start also writes the party's own log, from the write-ahead log.

**Cost.** None.

**Test.** `TestTheRetirementCheckNamesWhatIsMissing` in `test/e2e`, and `TestOnlyAClaimIsAPartysLastSignature` in `internal/ops/audit`, which replaces the two tests of the files' times.

State: fixed
