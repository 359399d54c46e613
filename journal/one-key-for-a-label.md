# One key for a label, across cells and epochs

**Stands in part.** The three standings are in `internal/keys/store`. [Ballots](label-ballots.md) now order the unconfirmed runs, in place of revisions.

## The problem

At `f6f2fef` a confirmed label could name another key, with no liar and no rollback.

| Case | Seen |
|---|---|
| A removed cell's machine boots again, with keys that it certified and never copied | 9 of 12 labels moved |
| A second handover brings a key that was certified late | 4 of 12 seeds |
| The only cell is replaced while it stalls for 2 s | Labels got second keys |
| A third cell stalls | A confirmed key was unknown, and left out of listings |

There were two causes. A party could not tell a key that a client knew from one that was only certified, so it gave the label to the lower ID. And a timer or a live link stood for "I have every key".

## Options for the first cause

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| The first key seen wins | Parties disagree, and a wiped one may see either first. |
| The key of the higher cell wins | A removed cell can be listed again, and then makes keys. |
| The key of the later revision wins, and nothing else | Cell 0 strands T and cell 1 strands U. Cell 0 returns and confirms T. Cell 1 returns, and U wins. |
| The second cell locks the labels before a certificate can form | One more round for every run, and locks must pass between cells. Keys stranded by `f6f2fef` would still need a rank. |
| Each run is unconfirmed, confirmed or void, and the revision only orders the unconfirmed | Chosen. |

A void run loses all its labels, not only the contested one. That keeps a standing to one fact for each run, which a twin can pass on in a list of the exceptions. It would be wrong for a run restored from a backup, so a restore confirms what it adds, and a peer's claim makes a void run unconfirmed again.

The standings must be on disk. In RAM alone, a restart with the second cell down would hide every label. That costs each run one more sync, after its certificate's, shared by all runs that end together.

## Options for the second cause

The first draft had a party carry "whole" from one revision to the next. It could not tell a skipped revision that changed nothing from one that had removed the party's cell, and either guess was wrong somewhere. It also could not tell a new cluster's cell 0 from an empty cell 0 that was listed again. So the manifest now records since when each of the two lowest cells has been one, and the rule is one comparison. The price is a new field in any revision that changes those two cells.

A cell that is left alone before it is whole makes no key for good. The way out is to start the removed cell, or to restore a backup.

## What the simulation found

`TestALabelKeepsItsKeyWhileCellsComeAndGo` adds, removes, relists, pauses and kills four cells, with late revisions, lost messages and up to t-1 liars. It found four faults in the first version of the design.

- Seed 12: one operator of cell 1 had confirmed U when cell 0 came back, and the other operators confirmed the older T. U then spread, and won as the later. We had dropped a guard for this, reasoning that U would be void. A run from an earlier revision is now confirmed only once every party has compared its list.
- Seeds 281 and 775: a key was confirmed and shown from RAM, to save a sync. After a power cut at every party only its locks were left, and it was called unknown. It is now confirmed once it is on disk.
- Seeds 199 and 3571: comparing lists was not enough. A party said that it was ready, was then handed the later key, and confirmed that while its peers confirmed the earlier. Each party now names the runs that it puts first, and one that has confirmed a run never names its rival.
- Seed 1087: to spare wiped parties a restore, one whole peer was enough if all peers were present. That peer's twin lacked a key that the other operators had confirmed. It now takes t peers. So a lone cell that is not the cluster's first, and has lost four disks, signs and finds keys as before but needs a restore before it makes or lists any.

## What is left

Four cases were left at first. [A liar's void run](bugs/liar-revives-void-key.md) and [a former making cell's `unknown_key`](bugs/cut-off-cell-calls-key-unknown.md) are fixed. [Two keys that `f6f2fef` made](bugs/label-had-two-keys-before-upgrade.md) have no fix. The fourth, in which one operator is away through two changes of the making cell, is told with the first.

## Figures

After those fixes, seeds 0 to 9,999 pass. They confirm 60,939 labels, list a removed cell again 10,177 times, and end with a void run in 3,177 histories.

Making keys one to a run, from 64 callers, gave 241 and 169 keys a second, against 286 and 200 before. Those are two pairs of runs on a crowded machine, and other changes lie between the two commits. The extra sync is the likely cause of the 15%; we did not isolate it.

## A label after a clash

Both keys sign by their IDs. The label stays with the second, and only that is listed. Other keys that were made in the same call as the first get their labels back. If the cell that makes keys has ever changed, that takes a restore to four parties. But a party that hears of the first from four others, or that had it before it heard of the second, has no order between them. It lists both, and gives the label to the one made under the later revision of the manifest, or else to the lower ID.
