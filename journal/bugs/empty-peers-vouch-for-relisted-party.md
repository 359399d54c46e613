# Empty disks in a relisted cell vouched for its old ones

**Found by** a model tester.

A cell was listed again, on three old disks and four empty ones, while the cell that had stayed was empty too. A key that had been frozen in its absence signed.

**Cause.** [An earlier fix](empty-twins-vouch-for-relisted-cell.md) kept an empty party from vouching to a twin, but not to a peer.

**Fix.** It applies to both.

**Cost.** The old disks wait until their peers have the keys.

**Test.** `TestEmptyPeersDoNotVouchOnTheWordOfEmptyTwins` in internal/party/freezes.

State: fixed
