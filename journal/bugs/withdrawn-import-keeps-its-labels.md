# A withdrawn import kept its labels for ever, or came in after all

**Found by** the model that fixed [an earlier bug](withdrawn-import-gives-label-old-key.md).

**How it showed.** An import failed half way, and every operator withdrew it. Its labels and its place in the cap stayed taken. One that had its certificate, and waited only for the second cell, was confirmed when that came back, and `keys create` then returned the old holders' key.

**Cause.** No lock was ever given up, since a coordinator or an old disk may hold its certificate. Confirming a run never looked at the policy.

**Fix.** A party drops a withdrawn lock once every peer is whole and has no certificate. It neither confirms nor votes for a withdrawn run that no peer has confirmed, lets another run take its labels, and hands it over without them. If both runs have certificates, ballots order them, as they do a stranded run and its rival. Two rules keep the label from moving:

- A lock no longer yields to an unconfirmed run of its own revision. That run first needs every party's vote.
- An import that a party finds on its disk is confirmed only once the party is informed, so that four old disks cannot bring it back.

In a first form the withdrawn run could hide its unconfirmed rival, so one call made several keys, of which all but one became void.

A tombstone signed by all seven was the other design. It would have been one more thing to relay, back up and hand over, and an old disk would lack it too.

**Cost.** Freeing the labels takes all seven operators. After a restart, an import that was unconfirmed waits until all seven parties are heard.

**What is left.** A withdrawn key that has its certificate [signs by its ID](withdrawn-key-signs-by-id.md), as any void key does. It comes in if one party says that it is confirmed, or has lost its record of that. A party with a new disk, or in a cell that has taken over, cannot tell whether a client knows it, and refuses until it is allowed again.

**Test.** `withdrawn_test.go` in internal/keys. `TestALabelKeepsItsKeyWhileImportsAreWithdrawn` there has seeded histories with rollbacks, and cells that come and go.

State: fixed
