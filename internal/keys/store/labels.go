package store

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/transcripts"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Name is a label in its group.
type Name struct{ Group, Label string }

// Standing says whether a run's keys have their labels (rule 29). Higher ones take precedence.
type Standing uint32

// The standings.
const (
	// Void is a run that was not confirmed when one of its labels went to a confirmed key.
	// It loses all its labels, since no client was told of any. Its keys still sign, unless it is a withdrawn import.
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

// Run is a certified transcript whose shares the party has.
type Run struct {
	wire.CatalogEntry
	Position int // in the catalog
	Group    string
	Revision uint64      // of the manifest that it was made under; zero if inherited, or made before that was recorded
	Ballot   wire.Ballot // the highest that is on this disk
	Own      bool        // this incarnation took part in it from start to end

	Claimants ident.PartySet // the peers that say that it is confirmed, and the party itself if a twin calls it junior
	Presumed  bool           // it came from a backup that does not say whether it was
	Forgotten bool           // the party may have confirmed it, in a record that is lost

	// While it is unconfirmed.
	Origin Origin
	Import uint64 // the serial of the last import that has asked for all its keys
	Client ident.Client
	// An import that is called off gives up its room under its client's cap on keys. Weighed says that the party knows
	// whether it has room now, and Crowded that it had none when the party last looked.
	Weighed, Crowded bool

	// In a handover.
	Sources  []ident.Digest
	Estate   int // keys, by a closing
	HeldBack []dkg.LabelHash

	standing    atomic.Uint32
	rank        atomic.Uint32
	due         Rank                       // the least that would put it behind each confirmed rival
	claimed     [ident.MaxParties + 1]Rank // by each claimant
	unrecorded  bool                       // it is confirmed, and the log does not say so yet
	logged      bool                       // the log confirms it, with any rank
	raising     bool                       // a higher ballot is being written
	contests    []*contest
	supplanters []*Lock           // that have taken its labels while it was dormant, whether or not its shares are in the table
	blocked     bool              // at the last checkpoint, a lock had one of its labels
	shares      []Share           // nil unless they are in the table
	filed       transcripts.Place // where the index says that its transcript lies
	fresh       int               // keys that no earlier run has, if it is recent
	weight      int64             // toward a checkpoint, likewise
	lost        bool              // its file is missing or damaged
	unsaved     *writes           // kept in RAM until the disk takes it
	waiters     []func(error)     // for the next attempt to save it
}

// Origin is what the party knows of where a run's keys came from.
type Origin uint8

// The origins.
const (
	Unexamined Origin = iota
	Dealt             // by the parties, of this epoch or the last
	Imported
	// CalledOff is an import that is withdrawn or crowded, and that no client can have been told of.
	CalledOff
)

// Examine notes a run's origin, and the serial of a later import that has asked for it, if any has.
func (r *Run) Examine(t *dkg.Transcript, serial uint64) {
	r.Client = t.Client
	if r.Origin, r.Import = Dealt, cmp.Or(serial, r.Import, t.Serial); t.Imports() {
		r.Origin = Imported
	}
}

// SetCrowded notes how an import has been weighed. One with room takes that at once.
func (r *Run) SetCrowded(crowded bool) {
	if r.Weighed, r.Crowded = true, crowded; !crowded {
		r.Origin = min(r.Origin, Imported)
	}
}

// Dormant reports whether another run may be made for its labels.
func (r *Run) Dormant() bool {
	return r.Origin == CalledOff && r.Standing() == Unconfirmed && !r.Claimed()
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

// Contested reports whether another run has any of the run's labels or keys.
func (r *Run) Contested() bool { return len(r.contests) > 0 }

func (r *Run) stand(s Standing) {
	if r.Standing() == Confirmed && s != Confirmed {
		panic("store: a confirmed run was given a lower standing")
	}
	r.standing.Store(uint32(s))
}

func (r *Run) made() int {
	if len(r.Sources) > 0 {
		return 0
	}
	return r.fresh
}

// Names yields the labels of a run whose shares are in the table, as they are when it comes and while it is contested.
func (r *Run) Names() iter.Seq2[Name, ident.Key] {
	return func(yield func(Name, ident.Key) bool) {
		for i := range r.shares {
			if !yield(r.shares[i].Name(), r.shares[i].id) {
				return
			}
		}
	}
}

// contest is the shares whose keys were all made for one label, or that are all of one key.
type contest struct {
	shares []*Share
	ofKey  bool
}

// keyName stands for a key among labels. No real name lacks a group.
func keyName(id ident.Key) Name { return Name{Label: string(id[:])} }

func (n Name) isKey() bool { return n.Group == "" }

// Claims yields what only one run may have: each of its labels, and each key that it imports.
func Claims(run *dkg.Run) iter.Seq[Name] {
	return func(yield func(Name) bool) {
		for _, label := range run.Labels {
			if !yield(Name{run.Group, label}) {
				return
			}
		}
		for _, key := range run.Imported {
			if !yield(keyName(key)) {
				return
			}
		}
	}
}

// conflict reports whether two shares of a contest give one label two keys, or one key two labels.
func conflict(a, b *Share) bool { return a.label != "" && b.label != "" && a.Entry() != b.Entry() }

// enter files a share under its label, or begins a contest if another key is there.
func (t *Table) enter(s *Share) {
	name := s.Name()
	_, holder := t.probeLabel(name)
	if holder == nil {
		t.byLabel.insert(s, t.labelHash)
		return
	}
	// Two imports of one key may differ in standing, and only a contest gives the label to the better.
	if holder.id == s.id && holder.run.Revision == s.run.Revision {
		return
	}
	t.contend(name, s, holder)
}

func (t *Table) contend(name Name, s, holder *Share) {
	entrants := []*Share{s}
	if t.contests[name] == nil {
		t.contests[name] = &contest{ofKey: name.isKey()}
		entrants = append(entrants, holder)
	}
	c := t.contests[name]
	for _, entrant := range entrants {
		c.shares = append(c.shares, entrant)
		entrant.run.contests = append(entrant.run.contests, c)
	}
}

// precedence puts first the key that gets a label. Two are confirmed only after every party has lost one.
// Their order must then be the same on every disk, so it takes no account of ballots, which backups lack.
func precedence(a, b *Share) int {
	x := a.run
	y := b.run
	later := y.Ballot.Compare(x.Ballot)
	if x.Standing() == Confirmed {
		later = cmp.Compare(y.Revision, x.Revision)
	}
	return cmp.Or(cmp.Compare(y.Standing(), x.Standing()), cmp.Compare(x.Rank(), y.Rank()), later, bytes.Compare(a.id[:], b.id[:]))
}

// Rivals yields each run that has another key for a label of r, or another label for a key, once for each.
func (t *Table) Rivals(r *Run) iter.Seq[*Run] {
	return func(yield func(*Run) bool) {
		for _, c := range r.contests {
			own := c.shares[slices.IndexFunc(c.shares, func(s *Share) bool { return s.run == r })]
			for _, s := range c.shares {
				if conflict(s, own) && !yield(s.run) {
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
			winner := t.award(c)
			if x == r && winner.run.Standing() == Confirmed && slices.ContainsFunc(c.shares, func(loser *Share) bool {
				return conflict(loser, winner) && (loser.run.Standing() == Confirmed || loser.run.Claimed())
			}) {
				clashes = append(clashes, winner.Name())
			}
		}
	}
	return clashes
}

// award gives a contest's label or key to the share that comes first, and returns that.
func (t *Table) award(c *contest) *Share {
	at, _ := t.probeLabel(c.shares[0].Name())
	order := precedence
	if c.ofKey {
		at, _ = t.probeID(&c.shares[0].id)
		order = preference
	}
	winner := slices.MinFunc(c.shares, order)
	at.Store(winner)
	return winner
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
	e := s.Entry()
	if s.run != nil && s.run.Rank() > 0 {
		if _, owner := t.probeLabel(s.Name()); owner != nil && owner.id != s.id {
			e.Label = ""
		}
	}
	return e
}

// Labelled reports whether the label that a share has names its key, and no other import has given the key another.
// Any share of which that might not hold is in the table. It is for steps only.
func (t *Table) Labelled(s *Share) bool {
	_, owner := t.probeLabel(s.Name())
	return owner == nil || owner.id == s.id && owner.run.Standing() != Void && t.find(s.id).Entry() == s.Entry()
}

// Guessed reports whether only its lower ID gives a share's key its label, while neither it nor its rival is stopped. It is for steps only.
func (t *Table) Guessed(s *Share, stopped func(ident.Key) bool) bool {
	c := t.contests[s.Name()]
	return c != nil && s.run != nil && s.run.Standing() == Confirmed && !stopped(s.id) && slices.ContainsFunc(c.shares, func(rival *Share) bool {
		r := rival.run
		return rival.id != s.id && r.Standing() == Confirmed && r.Rank() == s.run.Rank() && r.Revision == s.run.Revision && !stopped(rival.id)
	})
}

// AnyGuessed reports whether that is so of any label. It is for steps only.
func (t *Table) AnyGuessed(stopped func(ident.Key) bool) bool {
	for name := range t.contests {
		if _, owner := t.probeLabel(name); owner != nil && t.Guessed(owner, stopped) {
			return true
		}
	}
	return false
}

// ErrGuessed is why such a label names no key.
var ErrGuessed = errors.New("a label has two keys, and nothing shows which came first; use their IDs, and disable one (docs/runbook.md#label_clash)")

// Winner returns the run that is first in line for a contested label. It is for steps only.
func (t *Table) Winner(name Name) *Run {
	_, owner := t.probeLabel(name)
	return owner.run
}
