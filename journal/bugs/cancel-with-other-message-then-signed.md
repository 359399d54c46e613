# A cancel that brought another message said `outcome_unknown`, and the first was then signed

**Found by** a model tester (the core).

**How it showed.** A request got `retry` after one seat had admitted it. Three parties were then away for over 30 s, and the ID was cancelled with another message. The outcome was `outcome_unknown`. Once the three were back, they and that seat signed the first message. The ID never got two signatures.

**Cause.** A seat that was bound to another message was not marked by the cancel, and the ruling counted it as heard.

**Fix.** A cancel marks such a seat too, if its client may use the key that the seat knows. With no share, the seat then counts as cancelled for every message. With one, the answer is `id_conflict`. The seat first gives the spends that it has admitted time to finish, so a mistaken cancel does not spoil a signing that is under way.

We did not answer `id_conflict` instead. Where seats are gone, the cancel's own message may be the one that they signed.

**Cost.** A cancel that is refused with `id_conflict` may have stopped a request that had stalled. That request then gets `cancelled`, or is in doubt if it had some of its shares.

**Tests.** `TestACancelWithAnotherMessageStopsTheFirst` in `internal/testing/sim`, and `TestACancelOfAnotherMessageStopsANameThatKeepsNoShare` and `TestACancelOfAnotherMessageLetsASpendFinishAndShowsItsShare` in `internal/party/requests`.

State: fixed
