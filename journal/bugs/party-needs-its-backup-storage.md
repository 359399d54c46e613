# Under systemd, a party did not start while its backup storage was down

**Found by** a model tester, on real processes.

`systemd-analyze` showed that the party's unit required both mounts.

**Cause.** `StateDirectory=` named the exports' directories, only so that they would exist. It implies `RequiresMountsFor=`.

**Fix.** `install.sh` makes them, and only the exports' units name them, with `ReadWritePaths=`, which leaves a shared directory's owner and mode alone. Those units also got a time limit, and may write in a linked `journal/`. No boot was run with them.

**Cost.** None.

**Test.** `TestAPartyNeedsNoStorageOfItsExports` in `test/manual`.

State: fixed
