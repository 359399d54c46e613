# A successor's cell that missed a grant ignores the old epoch's revocation

**Found by** a model tester, on real processes.

Both epochs enable a key while the successor's second cell is down, and the old operators then disable it. That cell returns, and signs. 0.8.0 does the same.

**Cause.** `Earlier.Follow` carries a right only if the party sees both epochs allow it at once. The returning cell takes it for its own operators' new grant.

**Left to try.** A party that starts with a newer policy also takes what its twin, or four peers, have carried.

**Test.** `test/open/testdata/campaign/returning-cell-ignores-old-revocation.mjs`.

State: open
