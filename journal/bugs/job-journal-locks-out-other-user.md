# The file store's new journal shuts out a gateway that runs as another user

**Found by** a model tester.

**Steps.** `jobs init --file`. Give the file (0660) and its directory (0770) to one gateway's user, and to a group that has both gateways' users. Start the gateway that does not own the file first. Send a job to each.

**Result.** The file's owner signs no job. Its log says "a gateway must be able to make and replace files in DIR", which it can. `jobs.db-journal` has the other user's own group.

**Cause.** `runChain` (internal/node/jobs/store/chain.go) relies on `modeof`. The library makes one `Chown(uid, gid)` and ignores its error, so for a user that is not the owner, the group is not set either. The journal is persistent. `rebuild` knows this, and sets the group by itself.

**Test.** `job-journal-locks-out-other-user.mjs`, for `test/open/run`.

State: open
