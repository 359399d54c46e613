# A restart of the party with the lowest cap let a client have twice as many keys

**Found by** a model tester.

**Steps.** One operator caps a client at 103 keys, and it has 3. A call for 100 fails, since that party cannot write. Mend and restart the party, and at once ask for 100 other labels.

**Result.** The client got 203 keys. A dishonest coordinator could likewise pass a cap about sevenfold, by having a different party store each run.

**Cause.** A run that one party has stored is finished by all. But only the capping party counted, and only the runs that it remembered.

**Fix.** Every party guards the caps in all the policies that it holds, though only the capping one denies. Each counts its unfinished runs n times, since every peer may hold as many others. Near a cap it takes no keys from spares, with which runs can overlap unseen.

We did not check the cap when a party adopts a run. That run may be a key which a client knows, and refusing it would hold its labels for ever.

**Cost.** Calls take turns once the room under a cap is less than seven times the keys under way. Such a call also makes its coordinator deal its spares again.

A broken party can still pass a cap, by saying late that it has stored a run which all had checked.

**Test.** `TestARunThatTheCappingPartyHasForgottenCountsAgainstItsCap` and `TestRunsThatDifferentPartiesHaveStoredPassNoCap` in `internal/keys`.

State: fixed
