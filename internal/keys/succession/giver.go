package succession

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/create"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// closedFile exists once the party has been shown a successor. It holds the IDs of the late runs.
const closedFile = "keys/succession/closed"

var (
	errClosed    = errors.New("its epoch has a successor, which makes the keys; once the handover has ended, install the successor's manifest on the coordinator")
	errUnsigned  = errors.New("its operator has not signed the successor")
	errUncarried = errors.New("the new parties have yet to take all its freezes")
)

// ErrUnchecked stops the making of keys and a handover, since either could give a label a second key.
var ErrUnchecked = errors.New("not every coordinator has a note that says whether a restored backup is the latest; " +
	"start them all, or in the lowest cell restore with --keys (docs/operate/backup.md#restore)")

// giver is an old party's side of a handover (rules 21, 22 and 24).
type giver struct {
	disk                 host.Disk
	closed, closedOnDisk bool
	// late is the runs that awaited their certificates then. One may yet get it, after
	// the estate is signed without it, so only the successor may confirm its keys.
	late      []ident.Digest
	shown     []byte // the text of successor
	successor *manifest.Manifest
	furthest  *manifest.Manifest // of all the successors that it has heard of
	recorded  ident.ClusterID    // the last successor that BeforeDealing has passed
	vetted    map[ident.Party]vetting
}

func (p *Party) openGiver(d host.Disk) {
	p.vetted = map[ident.Party]vetting{}
	ids, err := d.Read(closedFile)
	// A file that cannot be read may be there, and making keys beside a successor could give a label two.
	p.disk, p.closed, p.closedOnDisk = d, !errors.Is(err, fs.ErrNotExist), err == nil
	if err == nil {
		p.Store.Keep(closedFile, ids)
	}
	for size := len(ident.Digest{}); len(ids) >= size; ids = ids[size:] {
		p.late = append(p.late, ident.Digest(ids))
	}
}

// Succeeded reports whether the party has been shown a successor.
func (p *Party) Succeeded() bool { return p.closed }

// SetSuccessor ends the making of keys.
func (p *Party) SetSuccessor(m *manifest.Manifest) {
	if p.furthest == nil || !p.furthest.Descends(m) {
		p.furthest = m
		p.host.Log().Warn("this epoch has a signed successor, and makes no more keys",
			"successor", store.Short(ident.Digest(m.Cluster().ID)), "signed_by", m.Givers().String())
	}
	if p.closed {
		return
	}
	p.closed = true
	p.Closing()
	for _, l := range p.Store.MakingLocks() {
		p.late = append(p.late, l.Transcript.ID)
	}
}

// Continue takes over what the same process knew of a successor before it loaded its keys again.
func (p *Party) Continue(former *Party) {
	p.giver = former.giver
}

// Late reports whether a run is one that the party tells no client of, and leaves for the successor to confirm.
func (p *Party) Late(r *store.Run) bool { return slices.Contains(p.late, r.ID) }

// forSuccessor calls then if the text is of a signed successor to this epoch that
// the party's own operator signed. By that time the party makes no more keys.
func (p *Party) forSuccessor(text []byte, reply create.Responder, then func(*dkg.Roster)) {
	if p.successor == nil || !bytes.Equal(text, p.shown) {
		p.readSuccessor(text, reply, then)
		return
	}
	calledOff, unsure := p.Copier.CalledOff()
	for _, r := range calledOff {
		if !p.Late(r) { // it is handed over without its labels, so it must not get them here
			p.late, p.closedOnDisk = append(p.late, r.ID), false
		}
	}
	switch outdated := p.successor.Upholds(p.Manifest); {
	case outdated != nil:
		reply.Refuse(wire.KeyDenied, outdated)
	case p.furthest.Cluster() != p.successor.Cluster() && p.furthest.Descends(p.successor) && p.furthest.Source().Cluster() == p.Member.Cluster:
		reply.Refuse(wire.KeyDenied, errors.New("a further successor has taken that one's place"))
	case !p.closedOnDisk:
		var ids []byte
		for _, id := range p.late {
			ids = append(ids, id[:]...)
		}
		var err error
		p.Store.UseDisk(func() { err = p.disk.Replace(closedFile, ids) }, func() {
			if err != nil {
				reply.Refuse(wire.KeyFailed, fmt.Errorf("%w: %w", store.ErrDisk, err))
				return
			}
			p.closedOnDisk = true
			p.Store.Keep(closedFile, ids)
			p.forSuccessor(text, reply, then)
		})
	case p.successor.Source().Cluster() != p.Member.Cluster:
		reply.Refuse(wire.KeyDenied, errors.New("that successor takes its keys from another epoch"))
	case !p.successor.Givers().Has(p.Self.Party):
		reply.Refuse(wire.KeyDenied, errUnsigned)
	case p.Lacking() != nil: // the successor would take the labels of those keys for free
		reply.Refuse(wire.KeyLater, p.Lacking())
	case p.TwinKnows != nil && len(p.Manifest.Cells) > 1 && !p.TwinKnows(p.Manifest.Cells[1].Number):
		// That cell would make keys if this one were removed.
		reply.Refuse(wire.KeyLater, fmt.Errorf("its twin in cell %d has not heard of the successor; start it, or remove that cell", p.Manifest.Cells[1].Number))
	case p.Copier.HasAll() != nil:
		reply.Refuse(wire.KeyLater, p.Copier.HasAll())
	case p.Copier.Doubts():
		reply.Refuse(wire.KeyLater, cmp.Or(p.Forgotten(), ErrUnchecked))
	case unsure != nil:
		reply.Refuse(wire.KeyLater, unsure)
	default:
		then(p.Roster(p.successor))
	}
}

func (p *Party) readSuccessor(text []byte, reply create.Responder, then func(*dkg.Roster)) {
	var m *manifest.Manifest
	var err error
	p.host.Work(host.Background, func() { m, err = manifest.Parse(text) }, func() {
		if err == nil {
			err = m.Follows(p.Manifest)
		}
		if err == nil { // before it costs the epoch its making of keys
			err = m.Upholds(p.Manifest)
		}
		if err != nil {
			reply.Refuse(wire.KeyDenied, err)
			return
		}
		p.shown, p.successor = text, m
		if p.SetSuccessor(m); p.Shown != nil {
			p.Shown(m)
		}
		p.forSuccessor(text, reply, then)
	})
}

// declare says which keys the party leaves to a successor, and which labels may yet get one.
func (p *Party) declare(from ident.Peer, m *wire.Will, reply replier) {
	if m.Last {
		p.onceCarried(m.Successor, reply.run(), func(*dkg.Roster) { reply(wire.HandoverReply{}) })
		return
	}
	// A party that will not deal must still help to finish the runs that it has stored.
	refuse := func(refusal wire.RunReply) {
		p.uncertified(func(answer wire.HandoverReply) {
			reply(wire.HandoverReply{RunReply: refusal, Uncertified: answer.Uncertified})
		})
	}
	p.forSuccessor(m.Successor, refuse, func(successor *dkg.Roster) {
		if m.List {
			p.list(m.From, reply)
			return
		}
		if unheard := p.unheard() &^ m.Gone; unheard != 0 {
			create.Responder(refuse).Refuse(wire.KeyLater, fmt.Errorf("it has not caught up with parties %v, which may have keys or freezes that the rest have lost; "+
				"start them, or name those that are lost for good with --gone", unheard))
			return
		}
		if p.Copier.Doubters()&^m.Gone != 0 { // this party's own disk may be an old one
			create.Responder(refuse).Refuse(wire.KeyLater, cmp.Or(p.Forgotten(), ErrUnchecked))
			return
		}
		p.MayLeave(from, m.Noted, func(err error) {
			if err != nil {
				create.Responder(refuse).Refuse(wire.KeyLater, err)
				return
			}
			p.leave(successor, reply)
		})
	})
}

func (p *Party) leave(successor *dkg.Roster, reply replier) {
	p.uncertified(func(answer wire.HandoverReply) { // first, so that a run that is certified meanwhile is not missed
		p.sumUp(successor, reply.run(), func(e dkg.Estate) {
			if answer.Estate = e; p.upheld(successor.Cluster) {
				answer.Endorsement = p.Member.Endorse(dkg.Left, successor.Closing(e, answer.HeldBack...).ID)
			}
			if gate := p.Gate(); gate != nil && p.Store.AnyGuessed(gate.Stopped) {
				answer.Detail = store.ErrGuessed.Error()
			}
			reply(answer)
		})
	})
}

// unheard is the peers that could show this party's disk to be an old one (rule 32). What a
// handover leaves out is destroyed, so the party takes no peer's word for having heard the others.
func (p *Party) unheard() ident.PartySet {
	if p.FreezesUnheard == nil {
		return p.Copier.Unheard()
	}
	return p.Copier.Unheard() | p.FreezesUnheard()
}

// uncertified lists the runs that the party has stored without a certificate. A client may know their
// keys from parties that have one, so their labels are held back, as are those that this epoch holds back.
func (p *Party) uncertified(done func(wire.HandoverReply)) {
	var answer wire.HandoverReply
	waiting := 1
	one := func() {
		if waiting--; waiting > 0 {
			return
		}
		if len(answer.HeldBack) > dkg.MaxHeldBack {
			answer.HeldBack = []dkg.LabelHash{dkg.EveryLabel}
		}
		done(answer)
	}
	if !p.Manifest.Retired {
		answer.HeldBack = slices.Sorted(maps.Keys(p.heldBack))
	}
	for _, l := range p.Store.MakingLocks() {
		t := l.Transcript
		for _, label := range t.Labels {
			answer.HeldBack = append(answer.HeldBack, dkg.HashLabel(t.Group, label))
		}
		if len(answer.Uncertified) < wire.MaxFetch && !create.Withdrawn(p.Gate(), l) {
			waiting++
			create.Endorse(p.Store, p.Member, l, func(r wire.RunReply) {
				if r.Verdict == wire.KeyDone && len(answer.Uncertified) < wire.MaxFetch {
					answer.Uncertified = append(answer.Uncertified, wire.StoredRun{ID: r.ID, Stored: r.Endorsement})
				}
				one()
			})
		}
	}
	one()
}

func (p *Party) list(from int, reply replier) {
	more := from+wire.MaxCatalogPage < p.Store.Total()
	p.Store.Catalog(from, wire.MaxCatalogPage, func(l store.Listing, err error) {
		if err != nil {
			reply.run().Refuse(wire.KeyLater, err)
			return
		}
		reply(wire.HandoverReply{Lots: l.Lots, More: more})
	})
}

// deal deals the party's shares of some runs' keys to a successor.
func (p *Party) deal(m *wire.Bequeath, reply replier) {
	p.forDealing(m.Successor, reply.run(), func(successor *dkg.Roster) {
		p.withSources(m, reply.run(), func(answer wire.HandoverReply) {
			p.Store.Look(store.Query{Runs: m.Sources, Shares: true}, reply.run().Having(func(v *store.View) {
				p.dealTo(v, successor, m, answer, reply)
			}))
		})
	})
}

// withSources checks the runs to deal, and passes then an answer that has their records if those are wanted.
func (p *Party) withSources(m *wire.Bequeath, reply create.Responder, then func(wire.HandoverReply)) {
	p.Store.Look(store.Query{Runs: m.Sources}, reply.Having(func(v *store.View) {
		var sources []*store.Run
		keys := 0
		for _, id := range m.Sources {
			r := v.Run(id)
			if r == nil {
				reply.Refuse(wire.KeyLater, fmt.Errorf("it lacks transcript %s", store.Short(id)))
				return
			}
			sources = append(sources, r)
			keys += r.Keys
		}
		switch {
		case keys > dkg.MaxKeys:
			reply.Refuse(wire.KeyFailed, dkg.ErrSources)
		case !m.Enclose:
			then(wire.HandoverReply{})
		default:
			p.Store.Read(sources, func(records []*dkg.Record) {
				if slices.Contains(records, nil) {
					reply.Refuse(wire.KeyLater, errors.New("one of its transcripts is damaged"))
					return
				}
				var answer wire.HandoverReply
				for _, rec := range records {
					answer.Sources = append(answer.Sources, *rec)
				}
				then(answer)
			})
		}
	}))
}

// onceCarried is forSuccessor, for a successor that has all the party's freezes (rule 36).
func (p *Party) onceCarried(text []byte, reply create.Responder, then func(*dkg.Roster)) {
	p.forSuccessor(text, reply, func(successor *dkg.Roster) {
		if p.FreezesCarried != nil && !p.FreezesCarried(successor.Cluster) {
			reply.Refuse(wire.KeyLater, errUncarried)
			return
		}
		then(successor)
	})
}

// forDealing is forSuccessor for a step that gives shares away, which BeforeDealing must pass first.
// The freezes go ahead, since a successor whose handover has once ended signs with a key as soon as it has it.
func (p *Party) forDealing(text []byte, reply create.Responder, then func(*dkg.Roster)) {
	p.onceCarried(text, reply, func(successor *dkg.Roster) {
		if p.BeforeDealing == nil || p.recorded == successor.Cluster.ID {
			then(successor)
			return
		}
		p.BeforeDealing(p.successor, func(err error) {
			if err != nil {
				reply.Refuse(wire.KeyFailed, err)
				return
			}
			p.recorded = successor.Cluster.ID
			then(successor)
		})
	})
}

func (p *Party) dealTo(v *store.View, successor *dkg.Roster, m *wire.Bequeath, answer wire.HandoverReply, reply replier) {
	var fresh [32]byte
	p.host.Random(fresh[:])
	run := &dkg.Run{Serial: m.Serial, Handover: dkg.Handover{Dealers: m.Dealers, Sources: m.Sources}}
	shares := make([]frost.KeyShare, 0, dkg.MaxKeys)
	for _, id := range m.Sources {
		r := v.Run(id)
		tied := p.tiedLabels(r)
		for i := range r.Keys {
			s := &v.Shares(r)[i]
			key := s.Entry()
			unlabelled := key.Label != "" && !p.Store.Labelled(s)
			unlabelled = unlabelled || r.Dormant()
			if m.Follow && tied[key.Label] {
				unlabelled = slices.Contains(m.Unlabelled, len(shares))
			}
			if unlabelled {
				run.Unlabelled = append(run.Unlabelled, len(shares))
			}
			run.Group, run.Labels, shares = key.Group, append(run.Labels, key.Label), append(shares, s.Secret)
		}
	}
	var err error
	p.host.Work(host.Background, func() {
		defer clear(shares)
		var d *dkg.Dealing
		if d, err = p.Member.Bequeath(successor, run, shares, fresh); err == nil {
			answer.Dealing, answer.Unlabelled = p.Member.PublishTo(successor, run, d), run.Unlabelled
		}
	}, func() {
		if err != nil {
			reply.run().Refuse(wire.KeyFailed, err)
			return
		}
		reply(answer)
	})
}
