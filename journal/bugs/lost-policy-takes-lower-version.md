# `policy init --lost` could take a version below the one in force

**Found by** a model tester. An operator had numbered its policy by date and time. The replacement got a lower version, so the party ignored it and every later revocation.

**Cause.** The version was the clock's milliseconds, and was never compared with the policy that had just been fetched.

**Fix.** The command refuses, and `--version` may now be given with `--lost`. It does not take the cluster's version by itself, which rule 27 forbids.

**Cost.** None.

**Test.** `TestALostPolicyIsNotReplacedByOneThatThePartiesWouldIgnore` in `test/access`.

State: fixed
