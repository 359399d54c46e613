package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Name is a label in its group.
type Name struct{ Group, Label string }

// Standing says whether a run's keys have their labels (rule 29). Higher ones take precedence.
type Standing uint32

// The standings.
const (
	// Void is a run that was never confirmed, and one of whose labels has gone to a confirmed key.
	// It loses all its labels, since no client was told of any. Its keys still sign.
	Void Standing = iota
	// Unconfirmed is a run that the next cell may lack, so no client may be told of it yet.
	Unconfirmed
	// Confirmed is a run that any cell which later makes keys will have.
	Confirmed
)

// Run is a certified transcript whose shares are in the table.
type Run struct {
	wire.CatalogEntry
	Position int    // in the catalog
	Revision uint64 // of the manifest that it was made under; zero if inherited, or made before that was recorded
	Own      bool   // this incarnation took part in it to the end

	Claimants ident.PartySet // the peers that say that it is confirmed
	Presumed  bool           // it came from a backup that does not say whether it was
	Forgotten bool           // the party may have confirmed it, in a record that is lost

	// In a handover.
	Sources  []ident.Digest
	Estate   int // keys, by a closing
	HeldBack []dkg.LabelHash

	standing   atomic.Uint32
	unrecorded bool // it is confirmed, and the log does not say so yet
	contests   []*contest
	first      uint32        // position of its first share in the table
	lost       bool          // its file is missing or damaged
	unsaved    *writes       // kept in RAM until the disk takes it
	waiters    []func(error) // for the next attempt to save it
}

// Standing is safe in jobs.
func (r *Run) Standing() Standing { return Standing(r.standing.Load()) }

// Claimed reports whether any peer says that the run is confirmed.
func (r *Run) Claimed() bool { return r.Claimants != 0 }

// Contested reports whether another key was made for any of the run's labels.
func (r *Run) Contested() bool { return len(r.contests) > 0 }

func (r *Run) stand(s Standing) { r.standing.Store(uint32(s)) }

// contest is the positions of the shares whose keys were all made for one label.
type contest struct{ positions []uint32 }

// Named returns the share whose key has a label, or nil. Its run may be unconfirmed. It is for steps only.
func (t *Table) Named(group, label string) *Share {
	if number, ok := t.groupNumber[group]; ok {
		if _, v := t.probeLabel(number, []byte(label)); v != 0 && t.RunOf(t.at(v-1)).Standing() != Void {
			return t.at(v - 1)
		}
	}
	return nil
}

// enter indexes a share under its label, or begins a contest if another key is there.
func (t *Table) enter(position uint32, name Name) {
	s := t.at(position)
	_, holder := t.probeLabel(s.group, t.label(s))
	if holder == 0 {
		t.byLabel.insert(position, func(p uint32) uint64 { return t.labelHash(t.at(p).group, t.label(t.at(p))) })
		return
	}
	if t.at(holder-1).id == s.id {
		return
	}
	entrants := []uint32{position}
	if t.contests[name] == nil {
		t.contests[name], entrants = new(contest), append(entrants, holder-1)
	}
	for _, p := range entrants {
		c, r := t.contests[name], t.RunOf(t.at(p))
		c.positions, r.contests = append(c.positions, p), append(r.contests, c)
	}
}

// backing puts an unconfirmed run that a peer has confirmed before one that none has.
func (r *Run) backing() int {
	if r.Claimed() && r.Standing() == Unconfirmed {
		return 1
	}
	return 0
}

// precedence puts first the key that gets a label. Two are confirmed only after every party has lost one.
func (t *Table) precedence(a, b uint32) int {
	x, y := t.RunOf(t.at(a)), t.RunOf(t.at(b))
	return cmp.Or(cmp.Compare(y.Standing(), x.Standing()), cmp.Compare(y.backing(), x.backing()), cmp.Compare(y.Revision, x.Revision), bytes.Compare(t.at(a).id[:], t.at(b).id[:]))
}

// decide gives out the contested labels of a run, and returns those that have, or are said to have, two confirmed keys.
func (t *Table) decide(r *Run) (clashes []Name) {
	for _, c := range r.contests {
		first := slices.MinFunc(c.positions, t.precedence)
		winner := t.at(first)
		slot, _ := t.probeLabel(winner.group, t.label(winner))
		slot.Store(first + 1)
		for _, p := range c.positions {
			switch loser := t.RunOf(t.at(p)); {
			case t.at(p).id == winner.id || t.RunOf(winner).Standing() != Confirmed:
			case loser.Standing() == Confirmed:
				clashes = append(clashes, Name{t.Group(winner), string(t.label(winner))})
			case loser.Standing() == Unconfirmed && len(loser.Sources) == 0:
				if loser.Claimed() { // by too few to rule out a lie
					clashes = append(clashes, Name{t.Group(winner), string(t.label(winner))})
				}
				loser.stand(Void)
				t.decide(loser)
			}
		}
	}
	return clashes
}

// outranked reports whether an unconfirmed key comes before one of a run's, and so must be settled first.
func (t *Table) outranked(r *Run) bool {
	return slices.ContainsFunc(r.contests, func(c *contest) bool {
		winner := t.RunOf(t.at(slices.MinFunc(c.positions, t.precedence)))
		return winner != r && winner.Standing() == Unconfirmed
	})
}

// Disputed reports whether a peer calls some rival of a run confirmed.
func (t *Table) Disputed(r *Run) bool {
	return slices.ContainsFunc(r.contests, func(c *contest) bool {
		return slices.ContainsFunc(c.positions, func(p uint32) bool { rival := t.RunOf(t.at(p)); return rival != r && rival.Claimed() })
	})
}

// Labelled reports whether a share's label names its key. It is for steps only.
func (t *Table) Labelled(s *Share) bool {
	owner := t.Named(t.Group(s), string(t.label(s)))
	return owner != nil && owner.id == s.id
}
