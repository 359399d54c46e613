# The client that fills the room pays for it

**Replaced.** See [refusing when full](nothing-deleted-for-room.md).

## The problem

When results filled their room, the largest client lost its oldest signatures. [A tester's flood](bugs/flood-outruns-the-count-of-clients.md) cost thirty small clients theirs, because the count was late and a last resort deleted any file. Counting sooner would not do: by that rule a main client with 70% of the room pays for a tenant's flood until the two are equal.

The aim was that no client's signature goes for another's. Three things cannot all hold, though. Take an idle client with nine tenths of the room, and a newcomer that fills the rest. Either the first loses signatures, or the newcomer loses its own, or it is refused. If the first is a main client and the second a flood, the second should bear it. If the first was the flood, the manual promises that the second loses nothing. The files look the same either way.

## Options

| Option | Verdict |
|---|---|
| Refuse whoever is over its share, and delete only files that have one client | Thinning would go, 214 lines. But one probe a minute shares every file with the main client. On a disk that is too small, that client would be refused until its day's signatures expired, where now it signs on. |
| A file for each client, or each large one | Thirty equal clients that outgrow the room are none of them large, and would all be refused for hours. Files for all take 11,000 inodes a day for each. |
| Fixed shares, by the number of clients in the policy | A main client among 30 idle ones gets a thirtieth of a disk that was sized for it. |
| Each may hold some multiple of the free room, and nobody idle ever pays | One flood leaves the others a sixteenth of the room for a day, and a second leaves them nothing. |
| The largest pays, counted at once | Fair, and the least code. But the main client pays for a flood. |
| **Whoever is filling the room pays, or is refused** | Kept |

Only the last was built. The others are argued.

## The rule

A client is *over its share* with more than half an even share, or a thirty-second of the room. Such a client is to blame if it is growing: its part in the newest sixty-fourth of the room is at least half of its part in all. The one most to blame pays with its oldest closed signatures. If it has none and nine tenths of the room are full, it is refused.

The store notes the time of the last *cut*: where a payer's or refused client's signatures began. That is all the history that it needs, and it is in the name of the `.age` file. A client with next to nothing from before the cut is to blame even when idle, so an ended flood gives way. One with older signatures is blamed only for what its present rate would have added since.

If only clients within their shares are signing, details shrink to a sixty-fourth, and then the largest client pays. That is the one case in which a client that has neither signed nor flooded loses a signature to another. Without it, a tenant that stopped just short of the limit would shut everyone out for a day.

A flood also writes journal, which takes room from results until it is exported. So that counts as the client's own, and it is refused once it holds less than a quarter as much in signatures.

Parties list the refused in their beats. A coordinator counts them as objectors, so such a call is only asked about: a repeat gets its signature, and a new ID gets `retry` with the reason, and spends no nonce. The seats still check for themselves.

## Figures

A model of a party drove the real store, with 1 MiB of room. One to thirty clients filled 55 to 87% of it, and then one to three others flooded at 10 to 1,000 a second, across restarts.

| | Before | After |
|---|---|---|
| Floods that cost the earlier clients signatures | 17 of 24, and in 5 all of them | 0 of 600 |
| A main client with 60% that signs on through a flood | keeps 2,859 of 4,353 | keeps all |
| Thirty clients, when a flood's journal is not exported | keep 121 s of 180 | keep all |
| The tester's case, on real processes | 416 to 504 of 7,200 lost | none |
| `BenchmarkStore`, 32 at a time, three runs each on a busy machine | 5.2, 5.6, 5.5 µs | 5.2, 5.6, 5.4 µs |

Nothing is weighed until signatures near nine tenths of the room. It is then done once a second, and took 7 ms for a day's files with 64 clients in each, on a busy machine.

## What failed

- **We expected to delete code.** The late count and the last resort went, but thinning has to stay, and the package grew.
- **A share of a sixteenth.** Three floods fitted within their shares beside five clients with 83%, who lost a third of their signatures.
- **Open stamps as the measure of who is signing.** In a small room they reach so far back that a steady client always seemed to grow.
- **Blaming a growing client for all that it holds.** Once a flood paused, a client that signed once a second was the one growing, and the larger. It paid in at least 38 of 200 runs, and now in none.
- **Refusing any client over its share whose signatures are all open.** That refused a newcomer while an ended flood could have paid.
- **A test that no client is refused when all outgrow the room together** failed where 30 s of the busiest one's load was more than its share. It gets `retry` there, and the test's busiest client is now slower.

## What is left

- A flood that is slower than a main client is just more load, and that client pays for its own new signatures. So does a large client that began within a day after a cut, and it also pays for a later flood until they are equal.
- Slow clients whose signatures fit keep them all, so a busy one on a small disk may be left with only its share.
- A flood that is under way, or that parties with more room sign, can take a party a sixteenth past its limit. It then stands aside until stamps close. That takes a room of a few seconds' load, or disks of unequal size.
- [Details and early stamps](bugs/flood-still-costs-others.md). The manual lets a main client's details outgrow the disk, and its stamps close early. A flood beside a small client looks just the same, so only refusing both would end this.
- [Copies that few peers vouch for](bugs/full-party-keeps-few-copies.md).
