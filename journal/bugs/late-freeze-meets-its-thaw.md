# A try of a freeze that has no `next_mark` can undo a thaw that it meets

**Found by** the model that fixed [an earlier bug](late-freeze-spreads-from-party-without-thaw.md).

A bearer sends a freeze with the key's latest `mark`, repeats it, and thaws the repeat. If the first try is stored by up to three parties before the thaw is done, the other four acknowledge the thaw. The try then spreads, and the key is frozen.

**Cause.** Such a request does not say whether it is a repeat or another owner's freeze, which the thaw must not end. So it gets a mark of its own.

A model tester then showed it on real processes, with no fault: a freeze that was hedged at two gateways undid the 8th, 38th and 60th thaw.

**Fix.** A bearer's freeze with `mark` and no `next_mark` is `invalid`. The parties' check for late copies is deleted. A freeze with no mark is still always obeyed, as the manual says.

**Weighed.** Deriving the new mark from the one that was seen would keep such programs working. But a restore makes the same mark again, and a lost thaw then ends the new freeze by any clock.

**Cost.** Such a program must send `next_mark`. That includes 0.7.0's Go SDK with a token.

**Test.** `TestAFreezeWithOnlyTheLatestMarkIsRefused` and `TestAllTriesWithANextMarkAreOneFreeze` in `internal/node/apiserver`. [Two scripts](../cases/freezes-need-next-mark.patch) now send `next_mark`.

State: fixed
