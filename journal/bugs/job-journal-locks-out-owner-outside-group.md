# The file store's journal still shuts out an owner that is not in the file's group

**Found by** a model tester.

**Steps.** `chown a:b` the directory (770) and the file (660), where b is the second gateway's own group. The second gateway signs a job. Send one to the first.

**Result.** The owner signs no job in 10 s. The journal is `b:b 660`, and stays.

**Cause.** The journal persists, and belongs to its maker. `shareJournal` helps only if all users are in the file's group. By reading, a migration by b takes the store itself from a in the same way.

**Test.** `job-journal-locks-out-owner-outside-group.mjs`, for `test/open/run`.

State: open
