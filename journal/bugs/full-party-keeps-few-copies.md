# A party whose room is full keeps only a sixteenth of it for copies that few peers have

**Found by** a model, reading the rules for a full disk. It showed in two ways.

- Once every holder's disk had been replaced, only copies of a signature were left. Any client that then filled the room evicted those beyond a sixteenth of it, and a retry got `outcome_unknown` before the retention was over. In one run on real processes, 176 of a small client's 200 signatures were lost, and with the fix none.
- A full party that was back from a long outage left fresh copies out, and kept results of its own that its peers had let expire.

**Cause.** A copy has no key or message, so nothing can verify it until a caller brings its request. Any room that a rule gave true copies, one lying party could take from true signatures at all its peers. Peers' agreement proved nothing, since honest ones pass a liar's rows on.

**Fix, for both.** Rows cannot be verified, but their number can be bounded. A party now lists how many of a stamp's rows it *vouches* for: its own, and as many copies as four of its peers vouched for. One of any four is honest, so by induction that number never passes what an honest party really stored. It outlasts restarts in `results/vouched`, and any number of new disks. A copy now has its client's tag. While a stamp's copies stay within that number and an eighth, they count as their clients' own: a full party takes them, and only [a payer's](../debts-for-room.md) go, oldest first.

A liar may give a false tag. So a client's own rows go only if it would pay by those alone.

| Other option | Why not |
|---|---|
| Count all copies as one client's | A liar would take nearly half of the room, and with one client, old copies would outlast its fresh signatures. |
| Copies that can be verified | Each needs its key, its message and its signers' word: [several times the size](lookup-by-id-needs-four-copies.md), on a disk that is full. Details go first, so by then nobody has them. |

**Cost.** Three bytes on the wire for each copy. A party with less room than its peers now fetches at each start all that it has given up, and gives it up again.

**What is left.** Copies keep only the sixteenth if fewer than four peers vouch for them, as when four disks are lost at once, or if a liar adds rows to their stamp. The party raises `short_retention`, and `--safe-to-restart` lets no other disk go. No rule for eviction can fix the first: three honest peers with true rows, and three liars with made-up ones, send a party the same messages. Nor can refusing a flood: the liars' rows would then have true clients refused. It would take copies that can be verified.

**Test.** In `internal/party/copying`: `TestAFloodEvictsNoOtherClientsCopyOnceEveryDiskIsNew`, `TestAFullPartyPrefersFreshCopiesToItsOldestResults` and `TestThreeLiarsGainNoRoomThoughHonestPeersPassTheirRowsOn`. `TestAFloodEvictsNoCopy` has one holder, and is expected to fail.

State: open
