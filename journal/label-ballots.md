# Ballots for a label's key

**Stands.** The code is in `internal/keys/catchup`.

## The problem

In 0.5.0, [three standings](one-key-for-a-label.md) decided which run had a label. Unconfirmed rivals were ordered by who claimed them, and then by the revision that made them. Model testers moved labels in three ways on the real programs, and hid a key in a fourth.

| Case | Cause |
|---|---|
| [A cell is started without its volumes, and then with them](bugs/remounted-cell-moves-labels.md) | A timer stood for having seen every rival |
| [A cell settles a stranded key, returns it and dies](bugs/label-moves-after-three-failovers.md) | The next cell ordered it by the revision that made it, and not the one that chose it. This is figure 8 of the Raft paper. |
| [One operator restores a stranded key as confirmed](bugs/liar-confirms-stranded-key.md) | One claim put a run first |
| [A cell dies just after it returned a key](bugs/listing-omits-key-after-failover.md) | Only all seven could confirm a run of an earlier revision |

Each earlier fix had added a rule to a consensus protocol that had no ballots.

## Options

| Option | Verdict |
|---|---|
| A party and its twin stamp a run with the present revision, and then confirm it | The first plan. It holds if a cell is one honest node. But parties see different rivals, and a client needs only one honest party beside three liars. In the model below, a ballot that one honest party can raise gives two keys. |
| The same, but confirm only once all seven have stamped it | Safe, on paper. But if a late rival splits the stamps, no party can tell whether its own may have been shown, and the label is stuck for good. |
| Unsigned votes, with fresh word before a party changes its mind | Built earlier, with proposals. A party that alone has confirmed a run can bring the others round only by its claim, which is what a liar uses. A proposal was [forgotten after two revisions](bugs/label-moves-when-proposal-misses-revision.md). |
| The second cell confirms first | On paper it ends ties, for one more sync. But the first cell could then never tell what the second has shown, and could not list while that is down. |
| Ballots that all seven sign | Chosen. A ballot is then a fact, like a certificate. Whoever has it can bring the others round, and a liar cannot. |

A new run's certificate is its first ballot, so making keys takes no more messages or syncs than before.

## What we got wrong on the way

- **One ballot for each revision is not enough.** All seven can sign for one run, learn of a rival with a higher ballot, and sign for that too. A liar can hand each set to another party. So ballots have rounds, and a party confirms a run only if it is beyond any round that it could have signed for a rival. That needs no record of votes, since a party signs only for runs that it and its twin have on disk.
- **A lock must not stop a vote.** Our first version let a stored rival block a run outright. Seed 477 of the histories with lost disks then stuck: one party had confirmed the run, and the other two had stored its rival.
- **A party that had no word of the labels could store a run.** A coordinator could have had "stored" from a third cell, or from an empty disk. Only a whole party of the first cell stores one now.
- **A restore was a second way for one claim to count.** A party that is not whole takes a restored peer's word, as it must after every disk is lost. But so did the parties of a cell that had only just been listed, and one false restore moved a label there. The model has no such step, and we found it by reading. A party now takes that word only if its own twin is not whole, or is away and no older than its cell.
- **The manifest's digest is not in a ballot.** We had planned it, for rival revisions with one number. Transcripts record only the number, and two cells that are each alone under such revisions would differ whatever the ballots said. Signing refuses a rival revision instead.

## The model

`internal/keys/catchup/model_test.go` has one label, two runs, three cells and two honest operators. The others sign anything and pass on any certificate at any time, and so do restores and removed cells. It tries every order of events, for every sequence of three revisions and one of four. `-model-revisions 4` tries them all.

It also leaves out each of eleven clauses in turn, and must then find a history with two keys. The first version did not end within three minutes. It now gives each vote as early as it can, and gives a twin only the certificates that its maker needs, since neither takes a choice from the liars.

It does not model lost disks, runs with several labels, or progress. The seeded histories of `internal/keys` do, on the real code.

## Ties

A cell that runs without its disks can make a second run under the same revision. If it returns that key and is then put back on its old disks, both runs are unconfirmed everywhere, with equal ballots. The lower ID would move half of such labels. A client can know a run only if four operators' twins had it before its rival, so the parties count who had which first. This rests on their word, so it does not withstand liars as well as the loss of a whole cell.

## What stays

We meant to delete junior and presumed runs too. Ballots order unconfirmed runs, and those two are about something else.

| What | Why it stays | What went |
|---|---|---|
| Junior runs | After every party has lost a key, two runs are both confirmed. Disks and backups of 0.5.0 record their order, and a label would move without it. | One claim revived a void run in any cell. It now does so only in the cell that stored every run. |
| Presumed runs | Backups of 0.4.0 do not say which runs were confirmed, and a ballot needs seven whole parties | Nothing |

Claims no longer change a standing or the order of different ballots. Proposals, the record of what a party had favoured, and the rules for confirming rivals together are gone.

## Figures

| Check | Result |
|---|---|
| The model, with every sequence of four revisions | No second key in 31.5 million states |
| 2,000 histories of cells that come and go | Pass. They confirm 11,422 labels, and 538 end with a void run. |
| 2,000 more, with a party that claims runs at random and signs any ballot | No label moves. Short listings are [not checked](bugs/liar-hides-key-after-failover.md). |
| 2,000 races between two stranded keys, with such a liar | Pass |
| 2,000 histories with lost disks, restores and a succession | Pass, with 2,723 losses of every disk. In 0.5.0, 2 of 900 failed. |

We did not measure the rate of making keys again.

## When a party confirms a run

A party of the first cell confirms a run when all of these hold.

1. It and its twin in the second cell have the run and its ballot on disk, and are on the same revision.
2. No other cell has made keys under a revision later than that ballot. Such a cell might have stranded a rival.
3. It has stored no rival that awaits its certificate, and can have signed for no rival at a ballot as high.
4. It took part in the run to the end. Or else four parties, itself among them, have each copied their twins in the second cell, and it has copied from the other three.

A new run meets these once the twin has copied it, as does the last run of a cell that has just been removed.

Any other run needs a higher ballot, and so all seven parties of both cells. They see to that by themselves. A party signs a run's next ballot if it knows of no rival with a higher one, and its twin has the run. A run that has a rival takes two rounds, since the parties may have signed the first for both.

This is why a label never moves. Once an honest party has confirmed a run, a rival needs that operator's signature to pass it. The party never gives it. If its cell is lost, its twin takes over with the same ballot, and does not give it either.

Two runs have the same ballot only if a cell ran without its disks and made the second. The parties then choose the run that most operators had first in the second cell, which is the only one that a client can know.

A cell that takes over cannot tell whether a client knows an earlier cell's unconfirmed run, so it lists no keys until that run is settled.
