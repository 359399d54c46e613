# The job table's index depended on the C library's order of text

**Found by** a model tester, by reading (the job store).

A standby with another version of that library could miss a row in the index, and take an old job for a new one. This was not reproduced.

**Fix.** A new table has `COLLATE "C"`. Changing an old one locks it while its index is rebuilt, so the manual gives the statement and the store does not run it.

**Test.** `TestJobsAreComparedAsBytes` in `test/interop`.

State: fixed
