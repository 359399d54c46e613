# A changed message is told to go on under a new ID while the original can still be signed

**Found by** a model tester (request IDs).

A seat that was away was taken into account only if the name was cancelled.

**Fix,** as part of [one ruling](../one-ruling.md). While the stamp may be open, no call is told `outcome_unknown` until every seat has spoken or seems to have ended.

**Test.** `TestAChangedMessageIsNotSentOnWhileTheFirstCanBeSigned` in `internal/testing/sim`.

State: fixed
