# Take no empty disk for a new cluster, and restore only what was confirmed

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
