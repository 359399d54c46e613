# `succession finish` could not be repeated once it had destroyed a `--destroy` file

**Found by** a model tester, on real processes.

Each repeat said that the file was missing, and did nothing.

**Cause.** Each such file had to load, in case its name was mistyped.

**Fix.** A run first lists its `--destroy` files in `destroyed.txt`, and only those may be missing later. The first fix took the absence of the directory's own secrets for a sign of an earlier run. A model tester showed that an operator who keeps those offline could then mistype a path, and leave an old secret alive.

**Cost.** None.

**Test.** `after_each_succession` in `test/succession.sh`.

State: fixed
