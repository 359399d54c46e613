# `backup export` said "that is all" on the word of parties that were all rolled back

**Found by** a model, by reading.

**How it showed.** A quorum was started on disks from before the newest key, while the others were down. Export said "that is all 3 keys that the cluster holds", of 4, and exited with 0.

**Cause.** It took the word of any three peers, although an absent one might have had more.

**Fix.** Export and verify fail, and name the peers, unless their party has caught up with every peer of its cell since it started. Its memory then has whatever any of them had. A peer that goes down later stops nothing.

**Cost.** A party that restarts while a peer is down exports with status 1 until that peer is back, or with `--offline`. An epoch that has a successor still takes four parties' word, as its handover does, since an operator may be gone for good.

**Test.** `TestAnExportNeedsWordFromEveryPeerSinceItsPartyStarted` in test/e2e, which fails without the fix.

State: fixed
