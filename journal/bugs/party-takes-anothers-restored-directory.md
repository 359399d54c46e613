# A party started on another's restored directory, whose owner was then refused

**Found by** a model tester, on real processes. `backup restore` wrote into another party's directory too.

**Cause.** [The check](party-overwrites-foreign-directory.md) went by the copies of policies, which a restore neither writes nor looked at.

**Fix.** A restore makes the same check, and leaves the owner's file. A directory with only another's such file is refused.

**Test.** `TestARestoredDataDirectoryIsItsPartysAlone` in `test/e2e`.

State: fixed
