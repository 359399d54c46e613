# Under a cap, a failed import could never be repeated

**Found by** a model tester.

**How it showed.** An import of two lots failed half way. Every repeat got `retry`, with a message about other calls.

**Cause.** A lock counts seven times against a cap, so the check of the other lot waited for ever, and the unfinished one was never sent. A party that held one unfinished lot also refused the repeat of another that only its peers held.

**Fix.** Parties know a dry run, endorse nothing for it, and need no room for it. The command sends unfinished lots first. A coordinator that is refused for room hears the other parties out, and finishes any lot that they hand back.

**Cost.** The client may still make no other key until the import is repeated or withdrawn. The refusal now says so.

**Test.** `TestAFailedImportHoldsUpNoDryRunUnderACap` and `TestFailedImportsNearACapCanBeRepeated` in internal/keys. `TestFailedCreatesNearACapHoldUpNoOtherForGood` shows that failed creates had no such fault, since the parties finish those unasked.

State: fixed
