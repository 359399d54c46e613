# A try of a freeze that has no `next_mark` can undo a thaw that it meets

**Found by** the model that fixed [an earlier bug](late-freeze-spreads-from-party-without-thaw.md).

A bearer sends a freeze with the key's latest `mark`, repeats it, and thaws the repeat. If the first try is stored by up to three parties before the thaw is done, the other four acknowledge the thaw. The try then spreads, and the key is frozen.

**Cause.** Such a request does not say whether it is a repeat or another owner's freeze, which the thaw must not end. So it gets a mark of its own.

**Narrowed.** A freeze with `next_mark`, or with tags, is not affected. Nor is a thaw whose `withstands` is 3. No key signs that should not.

**To try.** [A second record](../identity-of-freezes.md#a-late-try), for each freeze and each thaw, which says that it succeeded.

**Test.** `TestALateCopyThatOnePartyStoresDuringTheThawDoesNotUndoIt` in `internal/party/freezes`.

State: open
