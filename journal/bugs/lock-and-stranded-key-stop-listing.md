# After two creates are cut short, listings stop until that create is repeated

**Found by** a model tester (keys and cells).

**How it shows.** Cell 0 dies while making a label, and is removed. The client repeats its call, and the coordinator dies after cell 1 has stored the transcript and before it is certified. Cell 0's parties then start again, and cell 1 copies the stranded run. With every party up, listings and lookups of absent labels get `retry`. No alarm names the label. Nothing is lost, and no answer is wrong.

**Cause.** The later lock does not yield to the stranded run, and blocks it, so that run is never settled. Only a create finishes a lock. A party [withholds listings](listing-omits-key-after-failover.md) beside such a run.

**Fix.** The parties sign a new [ballot](../label-ballots.md) for the stranded run, whatever they have stored, and a lock gives way to that. A party that has the later run's certificate does not sign, and the others then copy that run from it. Either way the label is settled with no call.

We had thought that parties must finish the lock by themselves. But a lock only has to delay a confirmation, and not a vote.

**Test.** `TestALockBesideAStrandedKeyStopsNoListing` in `internal/keys`.

State: fixed
