# The party's unit did not wait for volumes at `reserve/` or `frozen/`

**Found by** a model's reading of the manual.

The manual says that any subdirectory of the data may be a mount, and that the unit waits for those in `/etc/fstab`. With one of these two mounted late, a party exits at its start, or at its first start fills the bare directory.

**Cause.** `RequiresMountsFor` was a list of its own.

**Fix.** It names both, and a test compares it with the manual's list.

**Cost.** None.

**Test.** `TestThePartysUnitAwaitsEachDirectoryOfItsData` in `test/manual`. It reads the unit; the case was not run under systemd.

State: fixed
