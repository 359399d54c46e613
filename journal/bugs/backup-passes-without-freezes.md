# Export and verify passed over a damaged log of freezes

**Found by** a model tester, on real processes. One bit of a running party's `policies/freezes.log` was flipped. There was no alarm, export and verify succeeded, and after a restore the frozen key signed.

**Cause.** The party read that file only when it started, and the commands compared the backup with the same damaged file.

**Fix.** The party reads the log again every second, or at 1 MiB/s. If records are gone, it raises `storage_damaged`, fails the guards, and fetches them from its peers again. The commands also compare the file with the running party's count of freezes, which covers the time between two reads.

**Cost.** Up to 1 MiB/s of reading. While it mends the log, a party holds its table of freezes twice.

**Test.** `TestEveryGuardNamesEveryGapUntilItIsMended` in `internal/testing/sim`.

State: fixed
