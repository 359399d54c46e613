# A cell that was listed again signed with keys frozen in its absence

**Found by** a model tester.

**How it showed.** A cell was removed and stopped, and a key was frozen. The cell was listed again, and started on its old disks while the other was down. The key signed 198 of 208 calls.

**Cause.** A party waited only for its peers, which were as stale as itself, and for a twin that was linked.

**Fix.** A party stores the revision up to which no freeze has passed its cell over. That follows the manifest while the cell is known to have stayed: it is in the very next revision, or the manifest dates it among the two lowest. Otherwise the party signs nothing until it has the log of a twin, or of three peers, that missed nothing. So it need not have seen its removal.

**Cost.** Such a cell cannot sign until one that stayed is up. The same goes for a third or later cell whose parties skip a revision, since the manifest does not date it. If every cell that stayed is lost, the runbook has the cure.

**Left.** A party on an empty disk has no record of an absence. If three of a cell's disks are empty and the others old, and the cell starts while all others are down, those three vouch for the rest.

**Test.** `TestACellThatWasUnlistedWaitsForOneThatStayed` in `internal/party/freezes`. Two older tests there now list the second cell that they start.

State: fixed
