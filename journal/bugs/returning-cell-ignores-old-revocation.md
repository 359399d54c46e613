# A successor's cell that missed a grant ignores the old epoch's revocation

**Found by** a model tester, on real processes.

Both epochs enable a key while the successor's second cell is down, and the old operators then disable it. That cell returns, and signs. 0.8.0 does the same.

**Cause.** `Earlier.Follow` carries a right only if the party sees both epochs allow it at once. The returning cell takes it for its own operators' new grant.

**Fix.** A party also carries what a twin does, if that twin's carried policy has ever gained a right, and is not of an older version. During a succession, a party that starts gives its twins half a second to say so.

| Rival | Why it lost |
|---|---|
| Take a twin's word only at a start with a newer policy | It misses a cell that was cut off, and one that missed only the old epoch's grant. |
| Take every twin's word | A cell that missed a revocation and the new operators' later grant would undo that grant in the other cell. |
| Take four peers' word too | Four that refuse already stop every lane. |

**Cost.** Once both epochs have granted something, a cell that misses a revocation and a later grant by the new operators alone undoes that grant in both cells, and not just in its own. `status` says so, and revoking and granting again mends it. [Twins that are down or new](returning-cell-has-no-twin-to-ask.md) were mended later.

**Test.** Two cases of `TestASuccessorObeysWhatItsPredecessorRevokesAndNoMore`.

State: fixed
