package catchup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/trust/manifest"
)

// A party makes keys, lists them or calls one unknown only while it is whole, and an empty disk is no
// evidence of that (rule 32). Wholeness begins with the marks of a new epoch or with a restore, and
// otherwise comes only by copying from those that have it (rule 29).

// Whole reports whether the party is in one of the two lowest cells, and has been given every
// key that was confirmed before its cell became one, and has lost none that it confirmed.
func (c *Copier) Whole() bool {
	return c.store.WholeAt() >= c.manifest.Revision && c.store.Missing() == 0
}

// original reports whether the party's cell has made every key of its epoch. Each
// of its parties then stored each key, so any one that is whole has them all, if only as locks.
func (c *Copier) original() bool { return c.manifest.Original(c.self.Cell) }

// openWhole takes the disk of a release that kept no log of standings for whole.
func (c *Copier) openWhole() {
	if _, is := c.manifest.KeyCell(c.self.Cell); is && c.store.Older() {
		c.store.SetWhole(c.manifest.Revision)
	}
	c.reviewWhole()
}

func (c *Copier) reviewWhole() {
	for _, s := range c.sources {
		if c.isTwin(s) && c.wholeNow(s) {
			c.lastWhole[s.peer.Cell] = s.state.WholeAt
		}
	}
	since, is := c.manifest.KeyCell(c.self.Cell)
	unbroken := is && c.store.WholeAt() >= max(since, 1)
	c.reviewUnchecked(!unbroken && !c.Whole())
	c.reviewRebuilt()
	c.waiting = false
	may := is && !c.noting && !c.store.Marked(store.RestoreUnfinished)
	if may && c.store.WholeAt() < c.manifest.Revision && (unbroken || c.founded() || c.copiedAll(since)) {
		c.store.SetWhole(c.manifest.Revision)
	}
	if may && c.store.WholeAt() < c.manifest.Revision && c.store.Overfull() {
		c.takeWordSoFar(cmp.Or(since, c.manifest.Revision))
	}
	c.filled = c.filled || c.Whole() || c.founder && c.Makes()
	if (c.relaying || c.store.Marked(store.Restored)) && c.restoreServed() {
		c.relaying = false
		c.store.Unmark(store.Restored)
	}
}

// reviewRebuilt makes a party remember, across restarts, that its unconfirmed runs are copies,
// which a disk that it has lost may have confirmed. The mark is written before the party can be whole.
func (c *Copier) reviewRebuilt() {
	switch {
	case !c.rebuilt || c.noting:
	case c.Whole() && !c.store.Rebuilding() && !c.anyUnconfirmed(func(*store.Run) bool { return true }):
		c.rebuilt = false
		c.store.Unmark(store.Rebuilt)
	case !c.store.Marked(store.Rebuilt) && c.anyUnconfirmed(func(r *store.Run) bool { return !r.Claimed() && !r.Own }):
		c.note(store.Rebuilt, "after a restart, listings may leave out a key until every party is up")
	}
}

// note makes a mark that must be on disk before the party is whole.
func (c *Copier) note(m store.Mark, orElse string) {
	c.noting = true
	c.store.Mark(m, func(err error) {
		if c.noting = false; err != nil {
			c.host.Log().Warn("cannot write a mark; "+orElse, "file", string(m), "err", err)
		}
	})
}

// restoreServed reports whether others no longer need the word of a restore. A party outside the cell that
// makes keys may fall behind once they are made again, so it leaves that word to its twin there.
func (c *Copier) restoreServed() bool {
	if c.Makes() {
		return c.original() || c.peersThat(c.wholeNow).Len() == c.cluster.Parties-1
	}
	return c.twinIn(c.Maker(), c.wholeNow)
}

// offeredWhole is the WholeAt that others may copy from. A party that has not caught up may have lost keys since,
// and those who copy a run that it has yet to confirm would leave that out of listings, or wait for the second cell.
func (c *Copier) offeredWhole() uint64 {
	if !c.Usable() || c.store.Missing() > 0 || c.anyUnconfirmed(func(r *store.Run) bool { return r.Presumed }) {
		return 0
	}
	return c.store.WholeAt()
}

// offeredRestore reports whether others may take it that the party has every key, as its operator has said.
func (c *Copier) offeredRestore() bool {
	return (c.relaying || c.store.Marked(store.Restored)) && c.Usable() && c.store.Missing() == 0
}

// peersThat returns the peers in the party's cell that pass a test, and from which it has all that they list.
func (c *Copier) peersThat(test func(*source) bool) (peers ident.PartySet) {
	for _, s := range c.sources {
		if !c.isTwin(s) && c.has(s, s.total) && test(s) {
			peers = peers.With(s.peer.Party)
		}
	}
	return peers
}

// founding reports whether the party has every key if all its peers say the same. It has either the mark of a new epoch, or
// keys with no log of standings where none can have passed it by. Such a disk may have been half refilled, so it is no evidence alone.
func (c *Copier) founding() bool { return c.founder || c.original() && c.store.Unlogged() }

// unfounded is the parties that are not known to be founding, or whole.
func (c *Copier) unfounded() ident.PartySet {
	marked := c.peersThat(func(s *source) bool { return s.state.Founder || s.state.WholeAt > 0 })
	return c.cluster.Everyone().Without(c.self.Party) &^ marked
}

// founded takes every party's mark, so that one that was left lying about passes no empty cell for new.
func (c *Copier) founded() bool {
	return c.founding() && c.Makes() && c.store.WholeAt() == 0 && c.unfounded() == 0
}

// copiedAll reports whether the party has all that was listed by sources that have every key between them.
func (c *Copier) copiedAll(since uint64) bool {
	if since == 0 {
		since = c.manifest.Revision
	}
	whole := func(s *source) bool { return s.state.WholeAt >= since }
	if slices.ContainsFunc(c.sources, func(s *source) bool {
		return c.isTwin(s) && c.has(s, s.total) && s.state.Restored && c.manifest.Cell(s.peer.Cell) != nil
	}) {
		c.relaying = c.Makes()
		return true
	}
	// Each party of the original cell stored every key. In another cell any one operator may lack some, unless it has just
	// restored them. That may be a lie, which matters only if the party's own twin has lost keys too, or is away.
	for _, s := range c.sources {
		speaksForAll := !c.isTwin(s) && c.has(s, s.total) && whole(s) && (c.original() || s.state.Restored && c.Makes() && c.copiedSecond(s, since))
		if speaksForAll && (c.twinRemembers() || c.takeWordOf(s.peer.Party)) {
			c.waiting = c.original() && c.lockMayHideKey(s, c.peersThat(whole))
			if !c.waiting {
				return true
			}
		}
	}
	if !c.original() { // a twin is the same operator's
		return c.copiedTwin() || c.peersThat(whole).Len() >= c.cluster.Threshold
	}
	// Only t parties of another cell are sure to have each key, and a whole party here speaks for all.
	c.refilled = c.refilled || c.copiedTwin()
	return c.refilled && c.peersThat(func(s *source) bool { return s.state.Refilled }).Len() >= c.cluster.Threshold-1
}

// lockMayHideKey reports whether a client may know a key of which the party and a peer have no more than a lock.
// It takes t parties to show a key, so up to n-t whole ones may lack its certificate.
func (c *Copier) lockMayHideKey(peer *source, copied ident.PartySet) bool {
	return (peer.state.Locked || c.store.Locked()) && copied.Len() <= c.cluster.Parties-c.cluster.Threshold
}

// MayStore reports whether the party has every certificate that could stand in the way of a run.
func (c *Copier) MayStore() bool { return c.Whole() || c.waiting && c.store.Missing() == 0 }

// LocksAwaited reports whether a party of this cell waits for locks to be finished.
func (c *Copier) LocksAwaited() bool {
	return c.waiting || slices.ContainsFunc(c.sources, func(s *source) bool { return !c.isTwin(s) && s.state != nil && s.state.Waiting })
}

// AllLinked reports whether every peer is linked, and has been heard.
func (c *Copier) AllLinked() bool {
	var linked ident.PartySet
	for _, s := range c.sources {
		if !c.isTwin(s) && s.state != nil {
			linked = linked.With(s.peer.Party)
		}
	}
	return linked == c.peers()
}

// AllWhole reports whether every peer is whole, and so waits for no lock.
func (c *Copier) AllWhole() bool {
	return c.peersThat(func(s *source) bool { return s.state.Whole }) == c.peers()
}

// twinRemembers reports whether the party has a whole twin in the second cell, where another cell has made keys.
// Its operator has then lost nothing, and a peer's restore must not settle a stranded run in place of a ballot.
func (c *Copier) twinRemembers() bool {
	cells := c.manifest.Cells
	return !c.original() && len(cells) > 1 && c.twinIn(cells[1].Number, func(s *source) bool { return s.state != nil && s.state.Whole })
}

// copiedSecond reports whether a party of the lowest cell has all that its twin in the second lists, or if that twin is away,
// whether a peer says so of its own. A cell that came after the second takes no such word, since it may have lost nothing.
func (c *Copier) copiedSecond(peer *source, since uint64) bool {
	if c.copiedKeyCells() {
		return true
	}
	secondSince, _ := c.manifest.KeyCell(c.manifest.Cells[1].Number)
	return since <= secondSince && peer.state.Ready && c.Current() && !c.second(func(*source) bool { return true })
}

// copiedTwin reports whether the party has all that was listed by a twin that has every key.
//
// A twin that has left the two lowest cells lacks the keys made since, and an empty disk does not show that there
// are none. It counts only if this process saw it leave, for no key has been made since without this process.
func (c *Copier) copiedTwin() bool {
	return slices.ContainsFunc(c.sources, func(s *source) bool {
		if !c.isTwin(s) || !c.has(s, s.total) || s.state.WholeAt == 0 {
			return false
		}
		sawLeave := c.Makes() && c.lastWhole[s.peer.Cell]+1 == c.manifest.Revision && s.state.Revision == c.manifest.Revision
		return c.wholeNow(s) || sawLeave && c.copiedKeyCells()
	})
}

// TwinWholeAt is the latest revision under which this process has seen a twin have every key.
func (c *Copier) TwinWholeAt() (revision uint64) {
	for _, at := range c.lastWhole {
		revision = max(revision, at)
	}
	return revision
}

// wholeNow reports whether a source is whole under the latest revision that either side knows.
func (c *Copier) wholeNow(s *source) bool {
	return s.state != nil && s.state.WholeAt >= max(c.manifest.Revision, s.state.Revision)
}

// copiedKeyCells reports whether the party has all that its twins in the two lowest cells list.
func (c *Copier) copiedKeyCells() bool {
	return !slices.ContainsFunc(c.otherKeyCells(), func(cell manifest.Cell) bool {
		return !c.twinIn(cell.Number, func(s *source) bool { return c.has(s, s.total) })
	})
}

// otherKeyCells is the two lowest cells, less the party's own.
func (c *Copier) otherKeyCells() []manifest.Cell {
	lowest := slices.Clone(c.manifest.Cells[:min(2, len(c.manifest.Cells))])
	return slices.DeleteFunc(lowest, func(cell manifest.Cell) bool { return cell.Number == c.self.Cell })
}

// Unfilled is an error unless the party is whole.
func (c *Copier) Unfilled() error {
	const restore = "restore the latest backup with `oncesig backup restore`"
	switch {
	case c.Whole():
		return nil
	case c.store.Marked(store.RestoreUnfinished):
		return errors.New("its last restore failed or was interrupted; stop it, and " + restore + " (docs/operate/backup.md#if-a-restore-fails)")
	case c.store.Missing() > 0:
		return fmt.Errorf("it has lost %d transcripts of confirmed keys; if no other party has them, %s", c.store.Missing(), restore)
	case c.founder && c.Makes() && c.store.WholeAt() == 0:
		return fmt.Errorf("a new cluster needs all its parties up, each with its %s file, and it waits for %v", store.FirstStart, c.unfounded())
	case c.waiting:
		return errors.New("a key may have been finished only on disks that are lost; start every party, and they finish it again (docs/runbook.md#keys-missing)")
	case c.original():
		return errors.New("it has not copied the keys from a party that has them all; start one that has kept its disk, or if every disk is lost, " +
			restore + "; a new cluster needs each party's " + string(store.FirstStart) + " file (docs/runbook.md#keys-missing)")
	}
	return fmt.Errorf("cell %d has not copied the keys from a cell that has them all; start the other of the two lowest cells, "+
		"or if that is lost or removed, %s (docs/runbook.md#keys-missing)", c.self.Cell, restore)
}

// Blank is an error if nothing shows the party to be either new or whole.
func (c *Copier) Blank() error {
	if c.founder || !c.Makes() {
		return nil
	}
	return c.Unfilled()
}
