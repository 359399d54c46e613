package catchup

import (
	"errors"
	"slices"

	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
)

// An import can have its certificate, and be withdrawn before it is confirmed (rule 38). The party then only holds back its own
// judgement, and lets a rival be made. The two are ordered as a stranded run and its rival are, so no label can move.

const examinedAtOnce = 16

var errWithheld = errors.New("an import was withdrawn, and a disk or a cell that is lost may have confirmed it; " +
	"allow it again, with room under any cap, and disable its keys (docs/operate/moving-keys.md#if-it-fails-half-way)")

// unclaimed reports whether only the party's own judgement speaks for confirming a run.
func unclaimed(r *store.Run) bool {
	return r.Standing() == store.Unconfirmed && unshown(r)
}

// unshown reports whether nothing says that a run, which may be void, was ever confirmed.
func unshown(r *store.Run) bool {
	return r.Standing() != store.Confirmed && !r.Claimed() && !r.Presumed && !r.Forgotten
}

// Withdrawn reports whether the run at a position is a withdrawn import that never came in, and so must not sign. It is safe in jobs.
func (c *Copier) Withdrawn(position int) (bool, error) {
	barred := c.barred.Load()
	if barred == nil {
		return false, nil
	}
	sure, found := (*barred)[position]
	if found && !sure {
		return false, errCatchingUp
	}
	return found, nil
}

// Barred returns the runs that [Copier.Withdrawn] does not pass.
func (c *Copier) Barred() []*store.Run {
	return slices.DeleteFunc(slices.Clone(c.store.Unsettled()), func(r *store.Run) bool {
		withdrawn, err := c.Withdrawn(r.Position)
		return !withdrawn && err == nil
	})
}

func (c *Copier) reviewBarred() {
	barred := map[int]bool{}
	for _, r := range c.store.Unsettled() {
		switch {
		case !unshown(r) || r.Origin == store.Dealt || r.Origin == store.Unexamined && r.Lost():
		case r.Origin == store.Unexamined || c.gate() == nil:
			barred[r.Position] = false
		case !c.gate().StillAllows(r.Group, r.Import):
			barred[r.Position] = true
		}
	}
	c.barred.Store(&barred)
}

// withheld reports whether a run is an import that the party will not confirm, since its operator has withdrawn it,
// or since other keys took its room under a cap while that was so.
func (c *Copier) withheld(r *store.Run) bool {
	if !unclaimed(r) || r.Origin < store.Imported {
		return false
	}
	gate := c.gate()
	return r.Crowded || gate != nil && !gate.StillAllows(r.Group, r.Import)
}

// admissible reports whether a run's origin lets the party confirm it, or vote for it. An import
// that it finds on its disk may have been withdrawn and replaced since, unless the disk is the latest.
func (c *Copier) admissible(r *store.Run) bool {
	if !unclaimed(r) || r.Origin == store.Dealt {
		return true
	}
	return r.Weighed && r.Origin != store.Unexamined && c.gate() != nil && !c.withheld(r) && c.upToDateOn(r)
}

// upToDateOn reports whether the party has heard of all that was made after a run.
func (c *Copier) upToDateOn(r *store.Run) bool { return r.Own || c.Informed() }

// Withheld is an error if a run is a withdrawn import whose labels the party cannot let go.
func (c *Copier) Withheld(r *store.Run) error {
	if c.withheld(r) && !c.calledOff(r) {
		return errWithheld
	}
	return nil
}

// calledOff is false for a run that a new lock would yield to.
func (c *Copier) calledOff(r *store.Run) bool {
	return c.withheld(r) && !c.mayBeKnown(r) && r.Ballot.Compare(wire.Ballot{Revision: c.manifest.Revision}) <= 0
}

// CalledOff returns the runs whose labels are free, or an error if the party cannot tell which those are.
func (c *Copier) CalledOff() (runs []*store.Run, _ error) {
	c.reviewImports()
	for _, r := range c.store.Unsettled() {
		switch {
		case r.Dormant():
			runs = append(runs, r)
		case c.withheld(r):
			return nil, errWithheld
		case unexamined(r), examinable(r):
			return nil, errCatchingUp
		}
	}
	return runs, nil
}

func examinable(r *store.Run) bool { return unshown(r) && r.Origin == store.Unexamined && !r.Lost() }

func unexamined(r *store.Run) bool { return unclaimed(r) && r.Origin == store.Unexamined }

func (c *Copier) reviewImports() {
	var unread []*store.Run
	for _, r := range c.store.Unsettled() {
		c.reviewRoom(r)
		switch {
		case c.Makes() && c.calledOff(r):
			r.Origin = store.CalledOff
		case r.Origin == store.CalledOff:
			r.Origin = store.Imported
		case examinable(r) && len(unread) < examinedAtOnce:
			unread = append(unread, r)
		}
	}
	c.reviewBarred()
	if len(unread) > 0 && !c.examining {
		c.examine(unread)
	}
}

// reviewRoom has an allowed import weighed if it may have been called off, which no disk records.
func (c *Copier) reviewRoom(r *store.Run) {
	if !unclaimed(r) || r.Origin < store.Imported {
		return
	}
	gate := c.gate()
	if gate != c.weighedUnder { // a cap may have been raised
		c.weighedUnder = gate
		for _, r := range c.store.Unsettled() {
			r.Weighed = r.Weighed && !r.Crowded
		}
	}
	switch {
	case gate == nil:
	case !gate.StillAllows(r.Group, r.Import):
		r.Weighed = false
	case !r.Weighed && !c.weighing && c.Makes() && c.Whole() && c.upToDateOn(r):
		c.weighing = true
		c.weigh(r, func() { c.weighing = false })
	}
}

func (c *Copier) examine(runs []*store.Run) {
	c.examining = true
	c.store.Read(runs, func(records []*dkg.Record) {
		parsed := make([]*dkg.Transcript, len(records))
		c.host.Work(host.Refill, func() {
			for i, rec := range records {
				if rec != nil {
					parsed[i], _ = c.member.Parse(rec.Transcript) // it stays unexamined
				}
			}
		}, func() {
			for i, t := range parsed {
				if t != nil {
					runs[i].Examine(t, 0)
				}
			}
			if c.examining = false; !slices.Contains(parsed, nil) {
				c.Progressed()
			}
		})
	})
}
