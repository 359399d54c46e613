# A hand-over of another ID's signature, during a signing, gives one ID two signatures

**Found by** a model tester (the fixes to cancels and hand-overs).

**How it shows.** One client signs an ID. Within a few milliseconds, a client that shares the key and knows the ID hands over a signature of the same key and message that was made under another ID. For 7 of 1,053 such IDs, the first client got the ID's own signature, and a repeat got the other. No SDK does this, and nothing is signed that was not asked for.

**Cause.** Seats that did not sign [take any valid hand-over](hand-over-takes-another-ids-signature.md). A signature is given once two parties have it, so both can be, and a repeat returns the first that it hears.

**Fix.** Only a seat that keeps a share of that very signature takes a hand-over. That page has the options and the cost.

**Test.** `TestAHandOverThatRacesASigningLeavesOneSignature` in `internal/testing/sim`.

State: fixed
