# A lookup was told that a message is no longer kept, while a signer had it

**Found by** the simulator, in one seed of 3,000.

**How it showed.** One signer missed the publication, and the others crashed before they had synced the message. A lookup by ID got `message_dropped`.

**Cause.** The ruling looked only at results. The first signer still had the message beside its share, and could not get the result from members that had ended. An early form of [copies](sole-copy-is-given.md) made the same mistake, since they passed for results without a message.

**Fix.** In both cases the answer is `message_needed`.

**Test.** `TestWhatASeatSaysOfItsHolderPutsAnAnswerOff` in `internal/coordinator/ballot`. It used to demand the untrue answer.

State: fixed
