# One lying party could give a label to a key that was never confirmed

**Found by** a model's review of the rules for labels, and then shown in a test.

**How it showed.** Two cells had each died while making a key for one label, and the earlier key was then confirmed. One party called the later, void key confirmed. Every party believed it, and the label moved, with the alarm `label_clash`.

**Cause.** One peer's word revived a void run, so that a key which every party had lost could come back from one old disk. Of two confirmed keys, the later revision wins.

**Fix.** A run whose label has a confirmed key cannot take it unless four peers or a twin call the run confirmed. A party on a new disk confirms neither of two keys that peers dispute, until four agree. By reading, this also contains the history in which one operator is away through two changes of the making cell: what that operator alone confirms no longer spreads. At first the whole run stayed void, which [cost its other labels](clash-costs-other-labels.md).

Ranking the two keys otherwise would not help, since the void one may be the earlier or the later.

**The cost.** After a rollback of all seven, a first key that comes back at fewer than four parties signs by its ID, but is not listed.

**Test.** `TestALiarCannotGiveALabelToAVoidKey` in `internal/keys`.

State: fixed
