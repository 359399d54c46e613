# Of two clients whose IDs shared three bytes, one's flood deleted the other's signatures

**Found by** a model tester, who got two such pairs from 9,000 runs of `client init`. The idle client lost all its 500 signatures.

**Cause.** A stored row has only the first three bytes of its client's ID, and those decided whose rows went.

**Fix.** [Nothing is deleted for room](../nothing-deleted-for-room.md), whose page has the cost. Two such clients would still be refused together, so `policy add-client` refuses the second. A policy that already has a pair stays valid.

**Test.** `TestNoSignatureGoesBeforeItsTime` in `internal/party/results`, and `twins.txtar` in `test/setup`.

State: fixed
