# A party whose room is full keeps only a sixteenth of it for copies that few peers have

**Found by** a model, reading the rules for a full disk. It showed in two ways.

- Once every holder's disk had been replaced, only copies of a signature were left. Any client that then filled the room evicted those beyond a sixteenth of it, and a retry got `outcome_unknown` before the retention was over. In one run on real processes, 176 of a small client's 200 signatures were lost, and with the fix none.
- A full party that was back from a long outage left fresh copies out, and kept results of its own that its peers had let expire.

**Cause.** A copy has no key or message, so nothing can verify it until a caller brings its request. Any room that a rule gave true copies, one lying party could take from true signatures at all its peers. Peers' agreement proved nothing, since honest ones pass a liar's rows on.

**Fix, for both.** Rows cannot be verified, but their number can be bounded. A party now lists how many of a stamp's rows it *vouches* for: its own, and as many copies as four of its peers vouched for. One of any four is honest, so by induction that number never passes what an honest party really stored. It outlasts restarts in `results/vouched`, and any number of new disks. While a stamp's copies stay within that number and an eighth, they [stay until they expire](../nothing-deleted-for-room.md).

| Other option | Why not |
|---|---|
| Count all copies as one client's | A liar would take nearly half of the room, and with one client, old copies would outlast its fresh signatures. |
| Copies that can be verified | Each needs its key, its message and its signers' word: [several times the size](lookup-by-id-needs-four-copies.md), on a disk that is full. Details go first, so by then nobody has them. |

**What is left.** Copies keep only the sixteenth if fewer than four peers vouch for them, as when four disks are lost at once, or if a liar's rows of their stamp come first. Three honest peers with true rows, and three liars with made-up ones, send a party the same messages. So whatever room a party keeps for the first, liars can take from signing.

**A second attempt** narrowed it. A signer's own rows now never go early, so such a signature is lost only with all its signers' disks. `--safe-to-restart` used to let those go while the copies were still there, and object only once they had been given up. It now objects as soon as a party has copies that would give way. The sixteenth also no longer shrinks with the journal's growth. It costs this: after such a loss, no disk can be replaced with the guard's consent until the copies expire, or the room is 16 times their size.

| Other option | Why not |
|---|---|
| Refuse new work rather than give up any copy | One liar would fill every peer's room, and stop all signing. |
| Keep every copy, but take only a sixteenth that are not vouched for | Nothing stored would ever go. But a roomy disk would leave out true copies that it now keeps, and so more signatures would have only their signers' disks. |
| Have four parties sign each stamp's count, and pass that on with the copies | It would survive four disks lost at once, though not a liar's added rows. It needs a round of signatures and about 300 bytes for each stamp. Not built. |

**A third attempt** ended the half that took no lost disk. One row too many made all of a stamp's copies give way, the oldest first, so a liar could undo `--safe-to-restart`'s consent at any later time. Now a stamp's first copies stay vouched for, up to its number, and only those that came later give way. A liar must race a new disk's first fetch, and the guard then objects.

**No rule for room can end the rest.** Take two histories of one new disk. In the first, party 2 is honest, holds the last true rows of a stamp, sends them and dies. In the second it is broken, and sends as many that it made up. A row is a signature and 12 bytes of keyed hashes, and without its message any 64 bytes of the right form will do. So the disk cannot tell the two apart, at any size. If it keeps the rows when its room ends, one broken party stops it signing, and all six of its peers too. If it gives them up, it loses the true ones. Only proof that travels with the rows could part the histories:

| Proof | Why it is not enough |
|---|---|
| Four parties sign a stamp's count once it closes | Signatures of a stamp that was open when the disks went have none. A liar that is first still takes their place. |
| Each party gives its peers a MAC of the count that it knew, and takes it back from any one of them | It needs no round of signatures, but has the same two gaps, and a third for a party that was down. Every peer would store six MACs for each of a day's half million stamps. |
| The voters sign each row, or each batch, before its signature is given | It has no gap, but adds four signatures to every batch on the critical path, and to what a full disk must keep. Stored rows would have none. It is a new protocol, and was not built. |

**Test.** In `internal/party/copying`: `TestAFloodEvictsNoOtherClientsCopyOnceEveryDiskIsNew`, `TestThreeLiarsGainNoRoomThoughHonestPeersPassTheirRowsOn`, `TestRowsThatALiarAddsCostVouchedCopiesNothing` and `TestNoDiskMayCountOnCopiesThatWouldGiveWay`. `TestAFloodEvictsNoCopy` has one holder, and is expected to fail.

State: open
