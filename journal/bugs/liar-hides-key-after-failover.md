# A lying party can hide a key from a listing, just after a failover

**Found by** a model, which let one party lie about standings in the seeded histories of cells that come and go. It has shown only in the test network, in 2 of 2,100 histories, since it takes a broken party.

**How it shows.** The first cell returns a key and is lost at once. The second takes over, and a listing leaves the key out.

**Cause.** A key is returned once four parties have confirmed it, each with its twin. If three of those lie, one honest party of the second cell has it. The liars and another honest party make the four that leave it out, until that party has heard of the key.

**What is fixed.** A party that has the run [no longer lists without it](listing-omits-key-after-failover.md), and [the label keeps its key](liar-confirms-stranded-key.md).

**Why there is no fix.** Take two histories. In the first, three liars and one honest operator return a key, and of the second cell only that operator's party has copied it. The first cell is lost, and that party is down. In the second, nobody lies, the same party is down, and no key was returned. The other six parties send and receive the same in both. So they list alike, and in the second history they must list. One of two promises would have to go.

| Option | Cost |
|---|---|
| Return a key only once all seven parties of the second cell have it | One party down in either cell stops the making of keys. Six would still leave one honest party to join the liars. |
| List only on word from all seven, after a failover | Reading keys would need seven parties, where it needs four |

The same liars can have the key called unknown. Its label gets no other key, since that takes all seven, and it is back once that party is.

**Test**, expected to fail: `TestALiarCannotHideAKeyAfterAFailover` in `internal/keys`.

State: no fix
