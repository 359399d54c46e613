package catchup

import (
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
)

// Nothing on a disk shows that it is the latest, so t parties that have just started may all lack a key. This file
// is who must be heard before a party says that a key does not exist, or that a list is whole (rule 32).

// Informed reports whether the party has caught up with all its peers since it started, and since
// its cell last took over the making of keys, or with enough that have.
func (c *Copier) Informed() bool { return c.informedAt >= c.informedSince() }

// informedSince is the earliest revision under which a peer's word counts. Until a peer knew of
// a failover, it could be given a key that no other honest party of this cell has.
func (c *Copier) informedSince() uint64 {
	if c.Makes() {
		return c.makingSince
	}
	return 1
}

// unmet is the peers whose own word the party lacks.
func (c *Copier) unmet() (peers ident.PartySet) {
	for p := range c.peers().All() {
		if c.met[ident.Peer{Cell: c.self.Cell, Party: p}].completeAt < c.informedSince() {
			peers = peers.With(p)
		}
	}
	return peers
}

func (c *Copier) peers() ident.PartySet { return c.cluster.Everyone().Without(c.self.Party) }

func (c *Copier) reviewInformed() {
	if c.Informed() {
		return
	}
	// A peer with a lock may have missed a certificate since, unless the same lock makes this party as wary.
	// After a failover, liars could hide a key with no help from an old disk, so one word will not do.
	locks := c.store.LocksDigest()
	informers := c.peersThat(func(s *source) bool {
		return s.state.Informed && (!s.state.Locked || s.state.Locks == locks) && s.state.Revision >= c.informedSince()
	})
	needed := 1
	if c.Makes() && !c.original() {
		needed = c.cluster.Parties - c.cluster.Threshold + 1
	}
	if c.unmet() == 0 || informers.Len() >= needed {
		c.informedAt = c.informedSince()
	}
}

// Doubt says whom the party waits for, if that is why it has just been unsure of a question.
func (c *Copier) Doubt(q Question) (why string, unheard ident.PartySet) {
	const cure = "; start them, on empty disks if theirs are lost (docs/use/keys.md#when-a-key-is-called-unknown)"
	switch both := c.areLowest(q.Lowest); {
	case c.succeeded() && c.Informed():
		why = "its epoch has a successor, which may have more keys; once the handover has ended, install the successor's manifest on the coordinator"
	case !c.succeeded() && !c.Makes() && (!both || c.self.Cell != q.Lowest[1]):
		why = fmt.Sprintf("only cell %d, which makes keys, can tell; mend that, or remove the cell", c.Maker())
		if !c.twinIn(c.Maker(), func(*source) bool { return true }) {
			unheard = unheard.With(c.self.Party)
		}
	case !c.Informed():
		unheard = c.unmet()
		why = fmt.Sprintf("it has not caught up with parties %v, which may have keys that it lacks%s", unheard, cure)
	case !c.Whole():
		why = c.Unfilled().Error()
	case c.anyUnconfirmed(func(r *store.Run) bool { return c.withheld(r) && c.mayBeKnown(r) }):
		why = errWithheld.Error()
	case !both && !c.unchallenged():
		why = fmt.Sprintf("cell %d may have taken over the making of keys, and is down or on another revision of the manifest; mend that, or remove the cell",
			c.manifest.Cells[1].Number)
	case c.silent != 0 && q.Unfinished():
		unheard = c.silent
		why = fmt.Sprintf("it has unfinished keys, which parties %v may have finished%s", unheard, cure)
	}
	return why, unheard
}
