# While lost freezes were given back, a frozen key's job got its signature

**Found by** a model tester.

**Cause.** The coordinator withheld a key on one path only, that of request IDs.

**Fix.** [One gate](../facts.md) in the party comes before every request.

**Test.** `TestNoRequestIsServedBeforeWhatItsCoordinatorKnows` in `internal/testing/sim`.

State: fixed
