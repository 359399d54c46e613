# An old party that copied signatures began the wait to retire again

**Found by** a model tester, on real processes.

`succession check` said that it had last signed at its start.

**Cause.** Nearly any file under `results/` counted as a signature.

**Fix.** It goes by the journal's last claim, and by the last message that the party stored as a seat. With claims alone, a model tester showed that the three who had not signed passed at once. Leaving out the copies' files was tried first, and failed: a start also writes the party's own log, from the write-ahead log.

**Cost.** None.

**Test.** `TestTheRetirementCheckNamesWhatIsMissing` in `test/e2e`, and `TestOnlyAClaimIsAPartysLastSignature` in `internal/ops/audit` with `TestAPartyThatOnlyStoredASignatureWaitsToo` in `internal/ops/retire`, which replace the two tests of the files' times.

State: fixed
