# The file store's journal shut out an owner that was not in the file's group

**Found by** a model tester.

The file belonged to one gateway's user and the other's group. Once the second had made the journal, the first signed no job. The reverse held too, and a migration took the store itself away.

**Cause.** Only root can give a new file another's owner, and only a member its group.

**Fix.** The journal and a rebuilt file get an access list that names the store's owner and group, and all whom its own list names.

**Cost.** None. On a file system without access lists, all users must be in the file's group.

**Test.** `TestAnOwnerOutsideTheFilesGroupSharesItWithAMember` in `internal/node/jobs/store`.

State: fixed
