# A refill from one peer keeps every run in RAM

**Found by** a model, while it fixed [refill-from-one-peer-grinds](refill-from-one-peer-grinds.md).

**Steps.** Make 60,000 keys, one to a call. Wipe six parties, and start them.

**Result.** A refilling party peaked at 404 MiB. The need grows with the keys, whatever its `memory` says. No data is lost, and no answer is wrong.

**Cause.** With under four peers that confirm, every copied run stays unconfirmed until the last has come. Only confirmed runs leave RAM, since the index has no standings: a run that is only there counts as confirmed.

**Fix.** None was tried. The index would need a standing for each run, or refilling parties would have to confirm runs a page at a time.

To avoid it, export a backup from the whole party and restore it at the empty ones.

**Test.** `TestUnconfirmedCopiesStayWithinTheMemory` in `internal/keys/store`, which is expected to fail.

State: open
