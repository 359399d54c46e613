# After one failed write, the file store says `never_signed`, and later signs the job

**Found by** a model tester.

**Steps.** Keep the file store on ext4. Have the disk fail one write, that of bbolt's meta page in a cancel's commit. The cancel gets `retry`; send it again. Drop the file from the page cache before the next commit, as memory pressure or a reboot does. Sign the job.

**Result.** `retry`, then `never_signed`, then a signature. A further cancel says `signed`.

**Cause.** After a failed sync, Linux keeps the new page in its cache, marks it clean, and reports the error once. The next transaction reads the row, changes nothing, and trusts `db.Sync()`, which writes nothing (internal/node/jobs/store/file.go).

**Test.** `file-store-trusts-failed-sync.mjs`, for `test/open/run`.

State: open
