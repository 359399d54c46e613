# A refill from one peer keeps every run in RAM

**Found by** a model, while it fixed [refill-from-one-peer-grinds](refill-from-one-peer-grinds.md).

**Steps.** Make 60,000 keys, one to a call. Wipe six parties, and start them.

**Result.** A refilling party peaked at 404 MiB. The need grows with the keys, whatever its `memory` says. No data is lost, and no answer is wrong.

**Cause.** With under four peers that confirm, every copied run stays unconfirmed until the last has come. Only confirmed runs leave RAM, since the index has no standings: a run that is only there counts as confirmed.

**Fix.** In the end the party takes one whole peer's word anyway. It now does so early whenever the unconfirmed runs outgrow their share of the memory, for those that have no rival and that every whole peer calls confirmed. A liar gains nothing, since it could have ended its list there. A standing for each run in the index was the rival, and would have changed a stored format.

**Cost.** If a rival from an earlier loss of all turns up later in such a refill, it meets a confirmed run, as it would have just after the end. Runs on which the party may take nobody's word still stay in RAM, as in an added cell with no twin, no restore and under four whole peers.

**Test.** `TestARefillFromOnePeerKeepsFewRunsInRAM` in internal/keys. It replaces a test of the store alone, which assumed the other design.

State: fixed
