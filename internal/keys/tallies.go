package keys

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/keys/succession"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Parties that all go back to older disks cannot tell what they have lost. So each signs tallies of its keys and freezes,
// which coordinators keep and show again, to a successor too (rule 41). One of any t operators' tallies is honest. So
// while a coordinator has t that the party falls short of, it gives no coordinator a new key, a whole list, an
// unknown key or an estate. Without their signatures, that only tells the one coordinator.

// Freezes is what a Holder knows of its party's.
type Freezes struct {
	Weight uint64
	Synced bool // no power cut can lower that
	// Level reports whether the party has all that its peers have, and a coordinator.
	Level func(coordinator ident.Peer) bool
}

// checkEvery bounds the signatures that one link can have a party check in its steps (rule 33).
const checkEvery = 100 * time.Millisecond

type tallying struct {
	own       [wire.TallyKinds]wire.Tally // as last signed
	shown     []*shown
	reviewing bool
}

// shown is how the party compares with a coordinator's tallies. A proof outlasts its link, until that coordinator comes with another note.
type shown struct {
	by            ident.Peer
	blind, gone   bool
	unmet         wire.Tallies
	checkAt       time.Duration
	short, proven [wire.TallyKinds]bool
	lostFreezes   bool // was ever proven
	predates      bool // its note is from before any unchecked restore, and shows no loss
}

// Tallies is the party's own. It is a step.
func (k *Holder) Tallies() wire.Tallies {
	all := wire.Tallies{k.tally(wire.OfKeys, k.RecordedRuns(), k.store.RecordedKeys(), k.LastRun())}
	all[0].Unsure = k.copier.Doubts() || !k.copier.Whole()
	if f := k.freezes(); f.Synced && f.Weight > 0 {
		all = append(all, k.tally(wire.OfFreezes, f.Weight, 0, ident.Digest{}))
	}
	return all
}

func (k *Holder) tallyOfKeys() wire.Tallies { return k.Tallies()[:1] }

func (k *Holder) freezes() (f Freezes) {
	if k.cfg.Freezes != nil {
		f = k.cfg.Freezes()
	}
	return f
}

func (k *Holder) tally(of wire.TallyOf, count, keys uint64, last ident.Digest) wire.Tally {
	if t := &k.own[of]; t.Party == 0 || t.Count != count || t.Keys != keys || t.Last != last {
		*t = wire.Tally{Of: of, Cell: k.cfg.Self.Cell, Party: k.cfg.Self.Party, Count: count, Keys: keys, Last: last}
		t.Sign(k.member.Cluster.ID, k.cfg.Secret.Identity())
	}
	return k.own[of]
}

// epochOf is that of a tally: the party's own, or the one whose keys it took, or nil.
func (k *Holder) epochOf(t wire.Tally) *manifest.Manifest {
	if t.Cell >= k.revision.FirstCell {
		return k.revision
	}
	return k.revision.Source()
}

// unmet passes done the tallies that the party falls short of.
func (k *Holder) unmet(all wire.Tallies, done func(wire.Tallies, error)) {
	var q store.Query
	for _, t := range all {
		if t.Last != (ident.Digest{}) {
			q.Runs, q.Sources = append(q.Runs, t.Last), append(q.Sources, t.Last)
		}
	}
	k.store.Look(q, func(v *store.View, err error) {
		if k.store.Rebuilding() { // as it is after a power cut
			err = store.ErrUnread
		}
		done(slices.DeleteFunc(slices.Clone(all), func(t wire.Tally) bool { return err != nil && t.Of != wire.OfFreezes || k.meets(v, t) }), err)
	})
}

// meets counts unconfirmed runs too, since they keep their labels.
func (k *Holder) meets(v *store.View, t wire.Tally) bool {
	switch named := t.Last != (ident.Digest{}); {
	case t.Of == wire.OfFreezes:
		return k.freezes().Weight >= t.Count
	case k.epochOf(t) != k.revision:
		return uint64(k.store.Count()-k.store.Made()) >= t.Keys && (!named || v.Heir(t.Last) != nil)
	default:
		// A repeated handover can bring fewer keys in as many runs, and no tally names one of those.
		enough := named || uint64(k.store.Count()) >= t.Keys
		return enough && max(k.store.HeldRuns(), k.RecordedRuns()) >= t.Count && (!named || v.Run(t.Last) != nil)
	}
}

// attested reports whether t operators of one epoch are among some tallies of a kind. With signed, it checks one of each's.
func (k *Holder) attested(all wire.Tallies, of wire.TallyOf, signed bool) bool {
	for _, epoch := range []*manifest.Manifest{k.revision, k.revision.Source()} {
		var checked, operators ident.PartySet
		for _, t := range all {
			if epoch == nil || t.Of != of || k.epochOf(t) != epoch || checked.Has(t.Party) || signed && t.Signature == (wire.Tally{}).Signature {
				continue
			}
			if checked = checked.With(t.Party); !signed || t.SignedIn(epoch) {
				operators = operators.With(t.Party)
			}
			if operators.Len() == epoch.Threshold {
				return true
			}
		}
	}
	return false
}

// compare answers a coordinator that shows its tallies. That asks again until the party has met them.
func (k *Holder) compare(from ident.Peer, noted wire.Noted, answer answerer) {
	k.unmet(noted.Tallies, func(unmet wire.Tallies, err error) {
		s := k.shownBy(from)
		if s == nil {
			answer(wire.KeyAnswer{Verdict: wire.KeyLater})
			return
		}
		check := k.host.Now() >= s.checkAt
		if check && len(unmet) > 0 {
			s.checkAt = k.host.Now() + checkEvery
		}
		if err != nil { // it may sign meanwhile, so the freezes cannot wait
			if !s.proven[wire.OfFreezes] && check && k.attested(unmet, wire.OfFreezes, true) {
				s.proven[wire.OfFreezes], s.lostFreezes, s.unmet = true, true, slices.Concat(s.unmet, unmet)
			}
			answer(wire.KeyAnswer{Verdict: wire.KeyLater})
			return
		}
		a := wire.KeyAnswer{Each: make([]wire.KeyVerdict, wire.TallyKinds)}
		if s.blind, s.unmet = noted.Blind, unmet; !s.blind {
			k.dropShown(func(old *shown) bool { return old.gone && old.by.Identity() == from.Identity() })
		}
		for of := range wire.TallyKinds {
			s.short[of] = k.attested(unmet, of, false)
			if s.proven[of] = s.short[of] && (s.proven[of] || check && k.attested(unmet, of, true)); s.short[of] {
				a.Each[of] = wire.KeyFailed
			}
			// Another cell may only be ahead, and so may a peer.
			hadThem := slices.ContainsFunc(unmet, func(t wire.Tally) bool {
				return t.Of == of && t.Cell == k.cfg.Self.Cell && t.Party == k.cfg.Self.Party
			})
			if s.proven[of] && hadThem && k.InStep() && (k.cfg.Freezes != nil && k.freezes().Level(from)) {
				k.alarm(status.RolledBack, fmt.Sprintf("it has lost %v that no party in reach has; restore the latest backup (docs/runbook.md#keys-lost)", of))
			}
		}
		s.lostFreezes = s.lostFreezes || s.proven[wire.OfFreezes]
		s.predates = slices.ContainsFunc(noted.Tallies, k.predatesRestore) && !s.short[wire.OfKeys]
		k.reviewRestore()
		answer(a)
	})
}

// predatesRestore reports whether a tally of keys is one that nobody has given since: a sure one of the party's, or of its twin in a removed cell.
func (k *Holder) predatesRestore(t wire.Tally) bool {
	return t.Of == wire.OfKeys && !t.Unsure && t.Party == k.cfg.Self.Party && k.epochOf(t) == k.revision && (t.Cell == k.cfg.Self.Cell || k.revision.Cell(t.Cell) == nil)
}

// reviewRestore ends the doubt about a restore. A note lacks the keys that were made while its coordinator
// was away, so it takes the notes of all, unless a party that has kept its keys agrees with one.
func (k *Holder) reviewRestore() {
	if !k.copier.Doubts() {
		return
	}
	unseen := slices.DeleteFunc(slices.Clone(k.revision.Coordinators), func(c manifest.Card) bool {
		return slices.ContainsFunc(k.shown, func(s *shown) bool { return s.predates && s.by.Coordinator == c.Number })
	})
	if len(unseen) < len(k.revision.Coordinators) && (len(unseen) == 0 || k.copier.Vouched()) {
		for _, mark := range []store.Mark{store.RestoreUnchecked, store.CopiedUnchecked} {
			if k.store.Marked(mark) {
				k.store.Unmark(mark)
			}
		}
	}
}

// mayDeal is an error while labels that have keys may seem free.
func (k *Holder) mayDeal() error {
	if err := k.forgotten(wire.OfKeys); err != nil || !k.copier.Doubts() {
		return err
	}
	return succession.ErrUnchecked
}

func (k *Holder) shownBy(peer ident.Peer) *shown {
	if i := slices.IndexFunc(k.shown, func(s *shown) bool { return s.by == peer && !s.gone }); i >= 0 {
		return k.shown[i]
	}
	return nil
}

func (k *Holder) dropShown(which func(*shown) bool) { k.shown = slices.DeleteFunc(k.shown, which) }

func (k *Holder) unlinkShown(peer ident.Peer) {
	s := k.shownBy(peer)
	if s == nil {
		return
	}
	s.gone = true
	proves := slices.Contains(s.proven[:], true)
	k.dropShown(func(old *shown) bool { return old.gone && old.by.Identity() == peer.Identity() && (old == s) != proves })
}

// reviewShown drops the proofs of absent coordinators, one after another, once the party has what it lacked.
func (k *Holder) reviewShown() {
	i := slices.IndexFunc(k.shown, func(s *shown) bool { return s.gone })
	if i < 0 || k.reviewing {
		return
	}
	s := k.shown[i]
	k.reviewing = true
	k.unmet(s.unmet, func(unmet wire.Tallies, err error) {
		k.reviewing = false
		for of := range wire.TallyKinds {
			s.proven[of] = s.proven[of] && (err != nil || k.attested(unmet, of, false))
		}
		held := slices.Contains(k.shown, s)
		if k.dropShown(func(other *shown) bool { return other == s }); held && slices.Contains(s.proven[:], true) {
			k.shown = append(k.shown, s)
		} else {
			k.reviewShown()
		}
	})
}

func (k *Holder) errShort(of wire.TallyOf, by ident.Peer) error {
	return fmt.Errorf("it has fewer %v than the cluster had, as coordinator %d shows; unless it is copying them, %s", of, by.Coordinator, facts.Remedy(k.revision))
}

// forgotten is an error while a coordinator proves that the party lacks something.
func (k *Holder) forgotten(of wire.TallyOf) error {
	if i := slices.IndexFunc(k.shown, func(s *shown) bool { return s.proven[of] }); i >= 0 {
		return k.errShort(of, k.shown[i].by)
	}
	return nil
}

// LostFreezes is an error while a coordinator proves that a table of some weight lacks freezes. A tally can show a loss,
// but never that there is none, so it is one too until the party has read the freezes of some coordinator that gave a proof. It is a step.
func (k *Holder) LostFreezes(weight uint64, unread func(ident.Peer) bool) (err error) {
	met, read := func(t wire.Tally) bool { return t.Count <= weight }, false
	for _, s := range k.shown {
		switch {
		case s.proven[wire.OfFreezes] && k.attested(slices.DeleteFunc(slices.Clone(s.unmet), met), wire.OfFreezes, false):
			return k.errShort(wire.OfFreezes, s.by)
		case !s.lostFreezes || s.gone || read:
		case unread(s.by):
			err = k.errShort(wire.OfFreezes, s.by)
		default:
			read, err = true, nil
		}
	}
	return err
}

// mayLeave passes done nil unless a courier's tallies, or any coordinator's, show that the party's estate would lack something.
func (k *Holder) mayLeave(courier ident.Peer, noted wire.Tallies, done func(error)) {
	k.unmet(noted, func(unmet wire.Tallies, err error) {
		for of := range wire.TallyKinds {
			if err = cmp.Or(err, k.forgotten(of)); err == nil && k.attested(unmet, of, false) {
				err = k.errShort(of, courier)
			}
		}
		done(err)
	})
}

// assure is [catchup.Copier.AssureFor], which goes by the other parties alone.
func (k *Holder) assure(q catchup.Question, done func(wire.Assurance)) {
	k.copier.AssureFor(q, func(a wire.Assurance) { done(k.unlessForgotten(a)) })
}

func (k *Holder) unlessForgotten(a wire.Assurance) wire.Assurance {
	if k.forgotten(wire.OfKeys) != nil {
		return wire.Unassured
	}
	return a
}

// Compared reports whether a coordinator that is alive has shown all its tallies, and says what any such one misses. It is a step.
func (k *Holder) Compared(alive func(ident.Peer) bool) (some bool, lost string) {
	for _, s := range k.shown {
		some = some || !s.blind && alive(s.by)
		if of := slices.Index(s.short[:], true); of >= 0 && alive(s.by) {
			lost = fmt.Sprintf("coordinator %d says that the cluster has lost %v", s.by.Coordinator, wire.TallyOf(of))
		}
	}
	return some, lost
}
