# `revoke-client --install` could not be repeated after its install failed

**Found by** a model tester, who filled the party's directory. The repeat said "the policy has no such client", and installed nothing, so the party still allowed that client.

**Cause.** A policy was installed only after an edit, and this edit fails once it has been made.

**Fix.** If an edit is refused, but would apply to an older installed policy, the working copy is installed all the same. The command still fails. At first any refused edit did that, and a second tester installed a staged policy by a slip.

**Test.** `TestARevocationThatWasSignedAndNotInstalledCanBeRepeated` in `test/access`.

State: fixed
