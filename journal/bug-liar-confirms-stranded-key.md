# A lying party can have a stranded key confirmed, after cells have died while making keys

**Found by** a model, which let one party lie about standings in the seeded histories of cells that come and go. It has shown only in the test network, since it takes a broken party.

**How it shows.** Two cells die in turn while making a key for one label, and each is removed. A party tells one peer that the first key is confirmed, and another that the second is. The label can then move, with the alarm `label_clash`. With one such death, a listing just after the removal can also leave out a key that only the liar and a few others had confirmed.

**Cause.** One peer's claim was enough to confirm a run that had no known rival. It also puts that run ahead of its rivals, so a liar can have a party prefer first one and then the other.

**What is fixed.** Once another cell has made keys, fewer than four claims confirm a run of an earlier revision only if every other party prefers it too. That ends the form that needs no timing, in which each honest party is away in turn. It costs `retry` for such a key, and for listings, until a fourth claimant or every party is up.

**What is left.** 3 of 700 histories still fail, one with a second key. Before, 3 of 500 did, two with a second key. By reading, a party's word that it prefers a run can be stale, and the liar decides when. If claims did not change the order, a run that one honest party had confirmed could be outranked for good, and its label would stay at `retry`. Settling both takes a round of agreement among the seven, which was not built. In a short listing, the four that showed the key and the four that leave it out share only the liar. Refusing to list beside any unconfirmed run would bring back [a commoner bug](bug-stranded-key-stops-listing.md).

**Tests.** `TestALiarCannotHaveTwoStrandedKeysConfirmedInTurn` in `internal/keys`. `TestALabelKeepsItsKeyWhileCellsComeAndGoAndAPeerLies` is expected to fail.

State: open
