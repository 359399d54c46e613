# A key was called unknown after the parties that had its certificate lost their disks

**Found by** seed 384 of `TestALabelKeepsItsKeyThroughLostDisksRestoresAndSuccessions`, the only failure in 500.

**How it shows.** Party 1 misses a run's certificate, and the other six return the key. They lose their disks before party 1 has fetched it. The cell then answers `unknown_key`, and leaves the key out of listings. The label gets no other key, and a repeat of the call that made it brings it back.

**Cause.** In an epoch's first cell, a party became whole by copying from one whole peer, since each has stored every key. But storing gives a party only a lock, which no catalog lists. Four parties show a key, so three may have no more than that. One lost disk is enough, if the other three that have the certificate are down.

**Fix.** A party says whether it has a lock. While it has, others become whole only by copying from four whole peers, or through their twins. Meanwhile they sign with the keys that they have. Whoever holds a lock that is waited for collects the seven "stored" signatures itself, with the messages that a coordinator would send. So the key is back a moment after all seven are up.

| Option | Verdict |
|---|---|
| Offer no wholeness while a lock is known to be of a confirmed run | Tried first, and wrong: party 1 never heard that it was confirmed. |
| Show a key only once all seven have its certificate | Finding a key would need seven parties, where it needs four. |
| Wait, and finish nothing | A client that has its key repeats no call, so the cell would wait for good. |
| **Wait, and finish the lock** | Kept. Coordinators are not trusted, so a party that takes their part needs no new check. |

A run that is finished in this way no longer counts as the party's own new one. Otherwise a listing would leave it out while the second cell is down.

**Tests:** `TestAKeyWhoseCertificatesAreAllLostIsFinishedAgain` and `TestAKeyThatIsFinishedAgainIsLeftOutOfNoListing` in `internal/keys`.

State: fixed
