# A thaw succeeded while lost freezes were given back, and the key then stayed frozen

**Found by** a model tester.

**Cause.** The thaw read its marks from parties that did not have the freeze yet, and so ended nothing.

**Fix.** [One gate](../facts.md) in the party comes before every request.

**Test.** `TestNoRequestIsServedBeforeWhatItsCoordinatorKnows` in `internal/testing/sim`.

State: fixed
