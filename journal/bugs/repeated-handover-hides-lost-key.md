# A repeated handover with fewer keys made a successor call a lost key unknown

**Found by** seed 73002240 of the [sagas](../sagas.md), in [the final check](../runs/final-check.md).

After a handover, the old epoch and the coordinators go back to before key `a` was made. The coordinators learn of it again from the successor, which then loses every disk. It rightly gives `retry`, and advises a second handover. After that it called `a` unknown, and the label was free, though the coordinators' notes counted one key more.

**Cause.** Within one epoch a party compared a tally's count of runs, and its last run. A tally names no inherited run, since a second handover gives other IDs. A handover also packs the keys, so the second had as many runs as the first. The tally's count of keys was compared only across epochs.

**Fix.** A party meets a tally that names no run only if it has as many keys.

**What is left.** Other keys can make up that count, if they were made while every coordinator with such a note was down. That is the kind of [two histories that meet](merged-histories-hide-key-from-successor.md).

**Test.** `TestSagasThatOnceFailed` in `internal/testing/sim`, with a planted break.

State: fixed
