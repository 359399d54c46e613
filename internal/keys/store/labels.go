package store

import (
	"bytes"
	"cmp"
	"iter"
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
	// Void is a run that was not confirmed when one of its labels went to a confirmed key.
	// It loses all its labels, since no client was told of any. Its keys still sign.
	Void Standing = iota
	// Unconfirmed is a run that the next cell may lack, so no client may be told of it yet.
	Unconfirmed
	// Confirmed is a run that any cell which later makes keys will have.
	Confirmed
)

// Rank orders confirmed runs that share a label, lowest first. There are such runs only once every party has lost one, and it has
// come back. It is then junior: its rank is above zero, and it gets only the labels that have no other confirmed key.
type Rank uint8

// MaxRank is shared by runs that would be more junior still.
const MaxRank Rank = 100

// Run is a certified transcript whose shares are in the table.
type Run struct {
	wire.CatalogEntry
	Position int         // in the catalog
	Revision uint64      // of the manifest that it was made under; zero if inherited, or made before that was recorded
	Ballot   wire.Ballot // the highest that is on this disk
	Own      bool        // this incarnation took part in it to the end

	Claimants ident.PartySet // the peers that say that it is confirmed, and the party itself if a twin calls it junior
	Presumed  bool           // it came from a backup that does not say whether it was
	Forgotten bool           // the party may have confirmed it, in a record that is lost

	// In a handover.
	Sources  []ident.Digest
	Estate   int // keys, by a closing
	HeldBack []dkg.LabelHash

	standing   atomic.Uint32
	rank       atomic.Uint32
	due        Rank                       // the least that would put it behind each confirmed rival
	claimed    [ident.MaxParties + 1]Rank // by each claimant
	unrecorded bool                       // it is confirmed, and the log does not say so yet
	logged     bool                       // the log confirms it, with any rank
	raising    bool                       // a higher ballot is being written
	contests   []*contest
	first      uint32        // position of its first share in the table
	lost       bool          // its file is missing or damaged
	unsaved    *writes       // kept in RAM until the disk takes it
	waiters    []func(error) // for the next attempt to save it
}

// Standing is safe in jobs.
func (r *Run) Standing() Standing { return Standing(r.standing.Load()) }

// Rank is that of a confirmed run, and otherwise zero. It is safe in jobs.
func (r *Run) Rank() Rank { return Rank(r.rank.Load()) }

// Settled reports whether nothing can raise the run's standing or improve its rank.
func (r *Run) Settled() bool { return r.Standing() == Confirmed && r.Rank() == 0 }

// Due is the best rank that would put an unconfirmed run behind each confirmed rival.
func (r *Run) Due() Rank { return r.due }

// ClaimBy is the rank with which a party calls the run confirmed, if it does.
func (r *Run) ClaimBy(p ident.Party) (_ Rank, claimed bool) { return r.claimed[p], r.Claimants.Has(p) }

// RankBy is the best rank that at least so many of those parties grant the run, if enough call it confirmed.
func (r *Run) RankBy(parties ident.PartySet, count int) (_ Rank, enough bool) {
	parties &= r.Claimants
	if parties.Len() < count {
		return 0, false
	}
	var ranks []Rank
	for p := range parties.All() {
		ranks = append(ranks, r.claimed[p])
	}
	slices.Sort(ranks)
	return ranks[count-1], true
}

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
	// Two imports of one key may differ in standing, and only a contest gives the label to the better.
	if t.at(holder-1).id == s.id && t.RunOf(t.at(holder-1)).Revision == t.RunOf(s).Revision {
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

// precedence puts first the key that gets a label. Two are confirmed only after every party has lost one.
// Their order must then be the same on every disk, so it takes no account of ballots, which backups lack.
func (t *Table) precedence(a, b uint32) int {
	x, y := t.RunOf(t.at(a)), t.RunOf(t.at(b))
	later := y.Ballot.Compare(x.Ballot)
	if x.Standing() == Confirmed {
		later = cmp.Compare(y.Revision, x.Revision)
	}
	return cmp.Or(cmp.Compare(y.Standing(), x.Standing()), cmp.Compare(x.Rank(), y.Rank()), later, bytes.Compare(t.at(a).id[:], t.at(b).id[:]))
}

// Rivals yields each run that has another key for a label of r, once for each such label.
func (t *Table) Rivals(r *Run) iter.Seq[*Run] {
	return func(yield func(*Run) bool) {
		for _, c := range r.contests {
			own := t.at(c.positions[slices.IndexFunc(c.positions, func(p uint32) bool { return t.RunOf(t.at(p)) == r })])
			for _, p := range c.positions {
				if s := t.at(p); s.id != own.id && !yield(t.RunOf(s)) {
					return
				}
			}
		}
	}
}

// decide draws the consequences for a run and its rivals of which are confirmed, and gives out their contested labels.
// It returns those of the run's that have, or are said to have, two confirmed keys.
func (t *Table) decide(r *Run) (clashes []Name) {
	changed := []*Run{r}
	for rival := range t.Rivals(r) {
		if r.yieldTo(rival); rival.yieldTo(r) {
			changed = append(changed, rival)
		}
	}
	for _, x := range changed {
		for _, c := range x.contests {
			first := slices.MinFunc(c.positions, t.precedence)
			winner := t.at(first)
			slot, _ := t.probeLabel(winner.group, t.label(winner))
			slot.Store(first + 1)
			if x == r && t.RunOf(winner).Standing() == Confirmed && slices.ContainsFunc(c.positions, func(p uint32) bool {
				loser := t.RunOf(t.at(p))
				return t.at(p).id != winner.id && (loser.Standing() == Confirmed || loser.Claimed())
			}) {
				clashes = append(clashes, Name{t.Group(winner), string(t.label(winner))})
			}
		}
	}
	return clashes
}

// yieldTo puts an unconfirmed run behind a confirmed rival, and reports whether that changed anything.
func (r *Run) yieldTo(rival *Run) bool {
	if r.Standing() == Confirmed || rival.Standing() != Confirmed {
		return false
	}
	was := r.due
	r.due = max(r.due, min(rival.Rank()+1, MaxRank))
	if len(r.Sources) == 0 {
		r.stand(Void)
	}
	return r.due != was
}

// AnyRival reports whether a rival of a run passes a test.
func (t *Table) AnyRival(r *Run, test func(*Run) bool) bool {
	for rival := range t.Rivals(r) {
		if test(rival) {
			return true
		}
	}
	return false
}

// Disputed reports whether some party puts a rival before a run, where the run's claimant does not.
func (t *Table) Disputed(r *Run, claimant ident.Party) bool {
	return t.AnyRival(r, func(rival *Run) bool {
		before := rival.putBefore(r)
		return rival.Standing() != Confirmed && before != 0 && !before.Has(claimant)
	})
}

// putBefore is the parties that call r confirmed, and a rival either junior to it or unconfirmed.
func (r *Run) putBefore(rival *Run) (parties ident.PartySet) {
	for p := range r.Claimants.All() {
		if !rival.Claimants.Has(p) || r.claimed[p] < rival.claimed[p] {
			parties = parties.With(p)
		}
	}
	return parties
}

// Shown describes a share's key to a client. A junior run's key has no label where another key has that. It is safe in jobs.
func (t *Table) Shown(s *Share) wire.KeyEntry {
	e := t.Entry(s)
	if t.RunOf(s).Rank() > 0 && s.labelSize > 0 {
		if _, v := t.probeLabel(s.group, t.label(s)); t.at(v-1).id != s.id {
			e.Label = ""
		}
	}
	return e
}

// Labelled reports whether a share's label names its key, and no later import has given the key another. It is for steps only.
func (t *Table) Labelled(s *Share) bool {
	owner := t.Named(t.Group(s), string(t.label(s)))
	return owner != nil && owner.id == s.id && t.Entry(t.Find(s.id)) == t.Entry(s)
}
