# `succession finish` could not be repeated once it had destroyed a `--destroy` file

**Found by** a model tester, on real processes.

Each repeat said that the file was missing, and did nothing.

**Cause.** Each such file had to load, in case its name was mistyped.

**Fix.** Once the directory's own old secrets are gone, a missing file gets a note.

**Cost.** None.

**Test.** `after_each_succession` in `test/succession.sh`.

State: fixed
