# When results fill their room

**Replaced.** See [refusing when full](nothing-deleted-for-room.md).

## The problem

We ran a cell at 140,000 signatures a second with 1 GiB of room for results. After 71 s it signed nothing more, for the 229 s that were left of the run. Signatures of open stamps are never deleted, and stamps stayed open for ten minutes whatever the disk said. The manual described this, and a test required it. No run had lasted long enough to meet it.

The refusals said that the cluster was overloaded, which was untrue.

## Options

| Option | Verdict |
|---|---|
| Keep stopping, and raise the alarm sooner | A warning is no fix. At the peak, any room under 2 GiB stops the whole cell for minutes at a time. |
| Delete signatures of open stamps | A seat would then hold a name with no result, and a retry could be told nothing true. |
| Close stamps early, as memory pressure already does (kept) | A closed stamp yields a stored result or a refusal, so no rule bends. Results last as long as they would have. What shrinks is the time in which an unsigned ID can still be signed, and a metric gives it. |

A stamp is left alone for its first 30 s, since it may still be handed out. If the room cannot hold even that, the party stands aside as before, and the refusal now says that too few parties are ready.

## A first form that failed

We first chose the victim as memory does: the oldest stamp of the coordinator that is surely the heaviest. The independent checker stamped its IDs at three gateways and signed through one. Two thirds of the stamps then belonged to nobody heavy, and signing stopped again for 36 s and more. The disk now closes the oldest stamps that take real room, whoever opened them. A dishonest coordinator can thereby shorten another's stamps, but before it could stop the cell.
