# A saga demanded a revocation that the successor had lost, and the old epoch had never renewed

**Found by** seed 1324 of the [sagas](../sagas.md), as "a revoked key signs". The fault was the checker's.

Both epochs disable a key, and the new operators alone enable it again. Later they disable it once more, and `policy await` confirms that in both epochs. Every new party is then rolled back to between those two changes, with its policy file, and so is the only coordinator that saw the second. The successor signs.

**Cause.** The ledger held that the old parties, which lost nothing, must give the revocation back. They do so for what [four old policies revoke later](../../docs/operate/moving-keys.md#5-hand-the-keys-over). But theirs had the key disabled throughout, and the new operators may overrule that. The second revocation changed a right only in the new policies, and no copy of those is left. `docs/guarantees.md` says that four hosts can undo any revocation, and `await` counts only the hosts that it withstands.

To take every new version of an old policy as a new revocation would let any edit there, for any key, undo all the successor's grants.

**Fix.** The saga marks such a revocation as `Overruled`, and the old parties then pass it to nobody. It still binds them, and the successor as far as its own disks or a coordinator's have kept it. A second reader found one gap: if the successor and the coordinators lose it before a rest, and the old disks are then replaced in turn, the ledger excuses the old epoch too.

**Test.** "a second revocation that the successor loses" in `TestSagasThatOnceFailed`. "A first revocation that the successor loses" is its control, in which the key must stay stopped. `TestVerdicts` in `internal/testing/sim/ledger` has four cases.

State: fixed
