# Running `install.sh` again undid edits to the units

**Found by** a model tester, on real processes.

The units asked for an `ExecStartPost` that sends exports away. The script, which the manual has one run again, removed it in silence.

**Cause.** It copied over the installed units.

**Fix.** An installed unit ends with its checksum, and the script stops at one that differs. The units and the manual ask for drop-ins. Installing under `/usr/local/lib/systemd` would need no checksum, but an earlier release's copy in `/etc` would then hide every later one.

**Cost.** Units of 0.8.0 have no checksum, so the operator deletes them once.

**Test.** `TestInstallingAgainUndoesNoEdit` in `test/manual`.

State: fixed
