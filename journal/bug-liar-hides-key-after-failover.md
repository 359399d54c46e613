# A lying party can hide a key from a listing, just after a failover

**Found by** a model, which let one party lie about standings in the seeded histories of cells that come and go. It has shown only in the test network, in 2 of 2,100 histories, since it takes a broken party.

**How it shows.** The first cell returns a key and is lost at once. The second takes over, and a listing leaves the key out.

**Cause.** A key is returned once four parties have confirmed it, each with its twin. If three of those lie, one honest party of the second cell has it. The liars and another honest party make the four that leave it out, until that party has heard of the key.

**What is fixed.** A party that has the run [no longer lists without it](bug-listing-omits-key-after-failover.md), and [the label keeps its key](bug-liar-confirms-stranded-key.md).

**Why it is open.** The party that lacks the key cannot tell this from a failover in which a peer is merely down. It would have to hear from all six peers before it lists, or making a key would have to wait for all seven of the second cell. Either gives up the promise that four are enough, for every failover, and neither was built.

**Test**, expected to fail: `TestALabelKeepsItsKeyWhileCellsComeAndGoAndAPeerLies` in `internal/keys`.

State: open
