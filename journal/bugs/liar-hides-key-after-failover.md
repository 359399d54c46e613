# A lying party could hide a key from a listing, just after a failover

**Found by** a model, which let one party lie about standings in the seeded histories of cells that come and go. It has shown only in the test network, in 2 of 2,100 histories, since it takes a broken party.

**How it shows.** The first cell returns a key and is lost at once. The second takes over, and a listing leaves the key out.

**Cause.** A key is returned once four parties have confirmed it, each with its twin. If three of those lie, one honest party of the second cell has it. The liars and another honest party make the four that leave it out, until that party has heard of the key.

**Fix.** A party of a cell that has taken over lists keys, or calls one unknown, only once it has caught up with all six peers under the revision that made it so. The word of four peers that have will also do, since one is honest. It is the rule [for old disks](rolled-back-quorum-calls-key-unknown.md), counted from the failover.

**Cost.** After a failover those calls get `retry` until each party of the cell has been up once. In that cell, a party that restarts while three are down waits for one of them.

**Test.** `TestALiarCannotHideAKeyAfterAFailover` in `internal/keys`. The seeded histories with a liar no longer excuse a short listing. An older test and script demanded a listing with a party down throughout. They now demand a refusal that names it, and the listing once it has started on an empty disk.

State: fixed
