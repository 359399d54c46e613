package catchup

import (
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Usable reports whether the party has caught up with t-1 peers since it started, and so may sign. It is safe in jobs.
func (c *Copier) Usable() bool { return c.usable.Load() }

// Certain reports whether a key that the party lacks does not exist, without its asking anyone.
// That is never so outside the cell that makes keys, or once the epoch has a successor.
func (c *Copier) Certain() bool { return c.store.Unfinished() == 0 && c.CertainButForLocks() }

// CertainButForLocks is Certain for a key that no lock has.
func (c *Copier) CertainButForLocks() bool {
	return c.assurance == wire.Certain && c.Makes() && c.Informed() && c.store.Offers() == 0 && !c.succeeded() && c.unchallenged()
}

// unchallenged reports whether the party's twin in the second cell, if there is one, still leaves the making of
// keys to this cell. One that is out of reach may be making them, under a revision that removes this cell (rule 31).
func (c *Copier) unchallenged() bool {
	return c.second(func(s *source) bool { return c.backs(s.state) })
}

// Assure passes done how sure the party can be that it holds, as confirmed, every key that was
// confirmed before the call. It may do so before it returns. A timeout only ever lowers the answer.
func (c *Copier) Assure(done func(wire.Assurance)) {
	c.AssureFor(Question{Unfinished: func() bool { return c.store.UnfinishedIn(func(string) bool { return true }) }}, done)
}

// Question narrows what a party must be sure of.
type Question struct {
	// Lowest is two cells that both get the question. If those are the two lowest, the party speaks only for its own.
	Lowest [2]ident.Cell
	// Unfinished reports whether a run that is unfinished here would change the answer. If so, every peer is asked.
	Unfinished func() bool
}

func (c *Copier) areLowest(two [2]ident.Cell) bool {
	cells := c.manifest.Cells
	return len(cells) > 1 && two == [2]ident.Cell{cells[0].Number, cells[1].Number}
}

// AssureFor is Assure for one question.
func (c *Copier) AssureFor(q Question, done func(wire.Assurance)) {
	both := c.areLowest(q.Lowest)
	// Each confirmed key was on the disks of t parties of the second cell, so one of any t has it.
	if both && c.self.Cell == q.Lowest[1] && c.Whole() && c.Informed() && !c.store.Rebuilding() {
		done(wire.Certain)
		return
	}
	c.assure(func(a wire.Assurance, silent ident.PartySet) {
		if c.Makes() && (!both && !c.unchallenged() || silent != 0 && q.Unfinished()) {
			a = wire.Unassured
		}
		done(a)
	})
}

// InStep reports whether the party has on disk all that every linked party lists, and is linked
// to t-1 peers and to the cell that makes keys.
func (c *Copier) InStep() bool {
	var peers ident.PartySet
	maker := c.Makes()
	for _, s := range c.sources {
		if maker = maker || s.peer.Cell == c.Maker(); !c.isTwin(s) {
			peers = peers.With(s.peer.Party)
		}
	}
	return c.assurance == wire.Certain && c.store.Saved() && c.store.Recorded() && maker && peers.Len() >= c.cluster.Threshold-1
}

// HasAll is an error unless the party is whole, and has all that t-1 peers and its twins
// in the two lowest cells listed when it last heard from them. No timeout ends that wait.
func (c *Copier) HasAll() error {
	if err := c.Unfilled(); err != nil {
		return err
	}
	for _, cell := range c.otherKeyCells() {
		if !c.met[ident.Peer{Cell: cell.Number, Party: c.self.Party}].complete {
			return fmt.Errorf("it has not copied the keys of its twin in cell %d; start that, or remove the cell", cell.Number)
		}
	}
	if _, peers, _ := c.census(); c.store.Rebuilding() || peers.Len() < c.cluster.Threshold-1 {
		return errCatchingUp
	}
	return nil
}

// FullTwin returns the cell of a twin that has no room for more keys, if there is one.
func (c *Copier) FullTwin() (_ ident.Cell, found bool) {
	for _, s := range c.sources {
		if c.isTwin(s) && s.state != nil && s.state.Full && c.manifest.Cell(s.peer.Cell) != nil {
			return s.peer.Cell, true
		}
	}
	return 0, false
}

// Fetched reports whether the party has heard from a peer, and has all that its sources could deliver.
func (c *Copier) Fetched() bool { return c.fetched }

// Current reports whether the party has all that its linked peers could give it when they
// came. It rests on timers, so it may make a party wait but never shows that it has every key.
func (c *Copier) Current() bool { return c.Usable() && !slices.ContainsFunc(c.sources, c.awaited) }

func (c *Copier) awaited(s *source) bool {
	return c.host.Now() < s.hopeUntil && !c.met[s.peer.Identity()].settled
}

// Makes reports whether the party is in the cell that makes keys.
func (c *Copier) Makes() bool { return c.self.Cell == c.Maker() }

// Maker is the cell that makes keys. There is only one, since cells share nothing and two could give a label two keys.
func (c *Copier) Maker() ident.Cell { return c.manifest.Cells[0].Number }

// Revision is that of the party's manifest.
func (c *Copier) Revision() uint64 { return c.manifest.Revision }

// has reports whether the party holds, or has stored, each of the first so many runs that a source lists, and has its ballots.
func (c *Copier) has(s *source, runs int) bool {
	return s.state != nil && s.read >= runs && !s.state.Rebuilding && !c.lacksBallot(s) && !slices.ContainsFunc(s.wanted, func(w wish) bool {
		return w.position < runs && c.store.Resident(w.ID) == nil && c.store.LockOf(w.ID) == nil
	})
}

// settled reports whether the party has all that a source could deliver.
func (c *Copier) settled(s *source) bool {
	return s.read >= s.total && !slices.ContainsFunc(s.wanted, func(w wish) bool { return c.store.Resident(w.ID) == nil && !w.refused })
}

// assess works out what the methods above report.
func (c *Copier) assess() {
	withAll, settledAll := true, true
	for _, s := range c.sources {
		if s.state == nil {
			continue
		}
		settled, met := c.settled(s), c.met[s.peer.Identity()]
		met.settled, met.complete = met.settled || settled, c.has(s, s.total)
		if met.complete {
			met.completeAt = max(met.completeAt, s.state.Revision)
		}
		c.met[s.peer.Identity()] = met
		withAll, settledAll, c.filled = withAll && met.complete, settledAll && settled, c.filled || settled && s.state.Filled
	}
	c.reviewInformed()
	settledPeers, completePeers, everyone := c.census()
	c.fetched = settledAll && settledPeers > 0
	// The peers of a cell that was wiped have nothing either, so its twins are waited for.
	waits := c.newcomer && slices.ContainsFunc(c.sources, func(s *source) bool { return c.isTwin(s) && c.awaited(s) })
	ready := !c.awaiting() && c.filled && !c.store.Rebuilding()
	c.usable.Store(ready && !waits && settledPeers >= c.cluster.Threshold-1)
	c.newcomer = c.newcomer && !c.Usable()

	// Every confirmed key was on this disk and on each peer's. The absent can only have
	// more if all these have lost some, which is taken to be so when they have none.
	enough := everyone || completePeers.Len() >= c.cluster.Threshold-1 && c.store.Count() > 0
	enough = enough && c.store.Uncertified() == 0
	switch {
	case !ready || !enough || c.lacking() != nil || !c.Current() || c.Makes() && (!c.Whole() || c.superseded()):
		c.assurance = wire.Unassured
	case withAll && (everyone || !slices.ContainsFunc(c.sources, func(s *source) bool { return s.state == nil })):
		c.assurance = wire.Certain
	default:
		c.assurance = wire.Listable
	}
}

// census counts the peers that the party has caught up with, and reports whether it has with all peers and twins.
func (c *Copier) census() (settled int, complete ident.PartySet, everyone bool) {
	for p := range c.cluster.Everyone().Without(c.self.Party).All() {
		met := c.met[ident.Peer{Cell: c.self.Cell, Party: p}]
		if met.settled {
			settled++
		}
		if met.complete {
			complete = complete.With(p)
		}
	}
	everyone = complete.Len() == c.cluster.Parties-1
	for _, cell := range c.manifest.Cells {
		everyone = everyone && (cell.Number == c.self.Cell || c.met[ident.Peer{Cell: cell.Number, Party: c.self.Party}].complete)
	}
	return settled, complete, everyone
}

// superseded reports whether a twin has a later manifest, by which another cell makes keys.
// A twin is of the same operator, so a lie costs only that operator's answer.
func (c *Copier) superseded() bool {
	return slices.ContainsFunc(c.sources, func(s *source) bool {
		return c.isTwin(s) && s.state != nil && s.state.Revision > c.manifest.Revision && s.state.Maker != c.self.Cell
	})
}
