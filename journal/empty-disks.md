# Take no empty disk for a new cluster, and restore only what was confirmed

**Stands.** The code is in `internal/keys/catchup`.

## The problem

A first cell was whole from its start, so seven empty disks gave a label a second key. A backup did not say which runs were confirmed, and a restore confirmed all that it added. Twelve bugs had these two causes, which rule 32 closes.

## What shows that a cluster is new

| Option | Verdict |
|---|---|
| The manifest's first revision, as before | It is the same after every disk is lost. |
| Coordinators remember the keys | They store nothing, and may restart too. |
| **Pinning makes a file that serves once** | Kept. All seven must have theirs, so one that was left lying about passes no empty cell for new. |

## What a restore confirms

The index of a backup, in its version 2, records each run's standing. A run from an older backup is only presumed, and is confirmed once the party knows of no other key for its labels. Choosing between rivals by revision was no option: the void run is often the later one.

`TestALabelKeepsItsKeyThroughLostDisksRestoresAndSuccessions` mixes these faults from seeds, and fails if an empty first cell passes for new. Ported to `c0fd6de`, it fails on 25 of its 28 seeds: 15 with a second key, an unknown key or a short listing, and 10 because one restored party did not bring the cluster back.

## The cost

Set-up has one more file to move. A cluster that has lost every disk makes, lists and denies no key until a backup is restored.

## How a party becomes whole

A party with an empty or old disk would take a label for free that is not. So it must be **whole** before it helps to make a key, lists keys or calls one unknown. Whole means that it has been given every confirmed key, by someone who had them all. Waiting never makes a party whole.

Only parties of the first and second cells can be whole, since no key is confirmed without those cells. A party stops being whole when its cell leaves those two, or when it loses a run that it had confirmed. The manifest records the revision at which each cell became one of the two.

Wholeness has two sources.

- **A new epoch** has no keys. Its first cell is whole once all seven parties have started with the `first-start` files that pinning made. Each then deletes its file.
- **A restore** is an operator's word that the backup has every key. It makes that party whole, and its twins once they have copied from it.

From there it spreads by copying. A party becomes whole once it has copied every run and ballot from one of these.

| The party is in | It copies from | Why that is enough |
|---|---|---|
| The cell that has been first since the epoch began | One whole peer, whose confirmed runs it then confirms. While either has [a run that lacks its certificate](bugs/lock-passes-for-every-key.md), it takes four. | Every party of that cell stored every key |
| The same cell, if no peer is whole | Its whole twin, and three peers that have copied theirs | Any four operators have each key between them |
| Any other cell | Its whole twin | The twin has all that this operator has confirmed |
| Any other cell | Four whole peers | One of any four has each key |
| Any other first cell | One peer that has just been restored, and its own twin in the second cell. If that twin is away, the peer must have copied its own, and this cell must not have come after the second. | The restore is that operator's word, and the twin has any later key. The party confirms that peer's runs only if its twin is not whole. |

A twin whose cell has left the two may lack later keys. It counts only for a party of the first cell whose process saw it leave, in the latest revision.

A party that becomes whole without its own twin may not know what its operator has confirmed. For those keys it counts as one of the three parties that may be faulty.

To say that a key does not exist, a party in another cell first asks its twin in the first cell, and fetches all that the answer lists. A party in the first cell asks its peers in the same way while it has a run that they may have finished. It also needs its twin in the second cell to say that that cell makes no keys. If too few parties have their twins, a coordinator puts its question to both cells, and calls a key unknown only if any four parties of each lack it.

## After a restore

A [backup](../docs/operate/backup.md) records which runs are confirmed, and a restore confirms no other. It needs no ballots.

A run from an older backup that does not say is **presumed**. It is confirmed once the party has copied all that its peers and its twin in the second cell list, and has found no rival. A stranded rival is passed over while no peer is whole, since the backup is then the only record.

If every party loses a key and its label gets another, the lost run may come back as confirmed. That is a [clash](../docs/runbook.md#label_clash). The run is then **junior**: its keys get only those of their labels that no other confirmed key has. Parties record which runs are junior, tell each other, and keep it in backups. In the cell that has been first since the epoch began, one peer's word makes a void run junior. Elsewhere it takes a twin or four peers, since a party there may not have seen every rival.
