# A freeze succeeded without a removed cell that other coordinators still served

**Found by** a model tester.

**How it showed.** A cell was removed, and ran on. Keys were frozen through a coordinator that had restarted since. Through another, the removed cell signed with 35 of 40 just after their freezes had succeeded.

**Cause.** A coordinator stores a freeze only in the cells that it knows, and passes over a removed one that it cannot reach.

**Fix.** The parties answer for such a cell. Before one acknowledges a change, each of its linked twins in a removed cell has synced it. A party of a removed cell serves only while it is linked to a listed twin, and has had that one's whole log over the link.

**Cost.** A removed cell stops serving, lookups too, while the listed cells are down or out of its reach. While it runs, a freeze takes one more round trip and sync.

**Left.** The two ends of a cut link give it up at nearly the same time, but not at once, so a freeze can succeed in that moment. A cell that is cut off before it hears of its removal signs on, for a coordinator that is cut off with it. To prevent that, no cell could sign alone, or a lost cell would block every freeze.

**Test.** `TestARemovedCellHasEachFreezeOrSignsNothing` in `internal/party/freezes`.

State: fixed
