# `audit export` failed for records that an earlier export had

**Found by** the operator's deck of `test/promises`. It exports a disk, and then damages it. When that removed the journal's first file, every later export with only `--out` exited with 1, and said that the party had deleted records. The file was really gone, but no record was lost. A script that takes whole exports now and then would have failed in the same way, for good, once the quota had taken a file.

**Cause.** The [fix for unexported records](deleted-audit-records-pass-unseen.md) took "no earlier export was named" for "there is none".

**Fix.** An export fails only if it is one of a series, or the data directory's first. Any other says that the oldest records are gone, and exits with 0. `audit verify`, `find` and `print` still fail unless some export has them. The message no longer blames the party for what a disk may have done.

**Cost.** A real loss between two lone exports fails only the commands that read them.

**Test.** `TestAnExportFailsOnlyForRecordsThatItKnowsToBeUnexported` in `test/e2e`.

State: fixed
