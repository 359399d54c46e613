# A lying party can have a stranded key confirmed, after cells have died while making keys

**Found by** a model, which let one party lie about standings in the seeded histories of cells that come and go. It showed only in the test network, since it takes a broken party.

**How it showed.** Two cells died in turn while making a key for one label, and each was removed. A party told one peer that the first key was confirmed, and another that the second was. The label then moved.

**Cause.** One peer's claim was at first enough to confirm a run. Later it took every other party's word that it preferred that run, but the word could be stale, and a liar's claims decided when a party changed its mind. A liar that claimed both runs could also have both confirmed together.

**Fix.** Of rivals that different revisions made, a party confirms only the one that it puts first. If it has ever told its peers that it prefers the other, it needs word from each of them that is newer than its own last. Of two parties that did so for different runs, each would have spoken after the other. A start counts as having preferred every stranded run on the disk. The fresh word comes by the echo that catalogs already had.

**Cost.** Such a key is confirmed up to a second later, and needs every party of the cell. A liar can keep its label at `retry` until the others restart. It can still [hide a key from a listing](liar-hides-key-after-failover.md).

**Then.** A model tester showed on the real programs that one claim still put a run first, so that the honest parties agreed on the wrong one. A restore with a false list of keys was enough. [Ballots](../label-ballots.md) have replaced both the claims and the fix above, and `TestOneOperatorsFalseRestoreGivesNoLabelToAStrandedKey` has that case.

**Test.** In `internal/keys`, `TestALiarCannotHaveTwoStrandedKeysConfirmedInTurn` and `TestALiarCannotSplitPartiesBetweenTwoStrandedKeys`. Without the fix, 21 of the latter's first 1,000 seeds give a second key, and with it none of 3,000. Of 2,100 histories of cells that come and go with a liar, two gave a second key, and now none does.

State: fixed
