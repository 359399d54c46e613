# Under a cap, a failed import could never be repeated

**Found by** a model tester.

**How it showed.** An import of two lots failed half way. Every repeat got `retry`, with a message about other calls.

**Cause.** A lock counts seven times against a cap, so the check of the other lot waited for ever, and the unfinished one was never sent.

**Fix.** Parties know a dry run, endorse nothing for it, and need no room for it. The command sends unfinished lots first.

**Cost.** The client may still make no other key until the import is repeated or withdrawn. The refusal now says so.

**Test.** `TestAFailedImportHoldsUpNoDryRunUnderACap` in internal/keys.

State: fixed
