# An old disk that was put back after a wipe raised no `rolled_back`

**Found by** a model tester. The claims of the time between were lost with no alarm, and with no record for the audit.

**Cause.** Peers compared only lengths, and the old journal was the longer.

**Fix.** A beat also names the run that wrote the end of the journal with which its party started. If a later run is known to have added claims, that is a rollback.

**Cost.** Five bytes in each beat. Peers remember a party's last 64 runs.

**Test.** `TestAnOldDiskThatIsPutBackAfterAWipeIsARollback` in `internal/testing/sim`.

State: fixed
