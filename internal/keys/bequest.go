package keys

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// closedFile exists once the party has been shown a successor. It holds the IDs of the late runs.
const closedFile = "keys/succession/closed"

// carryQuota bounds one coordinator's unanswered steps of a handover, which are large.
const carryQuota = 32

var (
	errClosed   = errors.New("its epoch has a successor, which will make keys once the handover has ended")
	errUnsigned = errors.New("its operator has not signed the successor")
)

// bequest is an old party's side of a handover (rules 21, 22 and 24).
type bequest struct {
	closed, closedOnDisk bool
	// late is the runs that awaited their certificates then. One may yet get it, after
	// the estate is signed without it, so only the successor may confirm its keys.
	late      []ident.Digest
	shown     []byte // the text of successor
	successor *manifest.Manifest
	carrying  map[ident.Peer]int // unanswered steps, for each identity

	summed struct {
		successor ident.ClusterID
		shares    uint32
		estate    dkg.Estate
	}
}

// carrier answers one step of a handover, and must be called exactly once.
type carrier func(wire.HandoverReply)

func (c carrier) run() responder {
	return func(r wire.RunReply) { c(wire.HandoverReply{RunReply: r}) }
}

func (k *Holder) loadClosed() {
	ids, err := k.vault.disk.Read(closedFile)
	k.closed, k.closedOnDisk = err == nil, err == nil
	for size := len(ident.Digest{}); len(ids) >= size; ids = ids[size:] {
		k.late = append(k.late, ident.Digest(ids))
	}
}

// closeEpoch ends the making of keys.
func (k *Holder) closeEpoch() {
	if k.closed {
		return
	}
	k.closed = true
	k.endSessions(func(*session) bool { return true })
	for id, l := range k.locks {
		if l.transcript.Makes() {
			k.late = append(k.late, id)
		}
	}
	slices.SortFunc(k.late, func(a, b ident.Digest) int { return bytes.Compare(a[:], b[:]) })
}

// withheld returns a test for the keys that the party tells no client of. The test is safe in jobs.
func (k *Holder) withheld() func(*Share) bool {
	var runs []uint32
	for _, id := range k.late {
		if r := k.byID[id]; r != nil {
			runs = append(runs, uint32(r.position))
		}
	}
	return func(s *Share) bool { return slices.Contains(runs, s.run) }
}

func (k *Holder) carry(from ident.Peer, ticket wire.Ticket, step func(carrier)) {
	reply := carrier(func(r wire.HandoverReply) {
		k.carrying[from.Identity()]--
		r.Ticket = ticket
		k.host.Send(from, &r)
	})
	switch k.carrying[from.Identity()]++; {
	case k.carrying[from.Identity()] > carryQuota:
		reply.run().refuse(wire.KeyLater, errors.New("it is overloaded"))
	case k.self.Cell != k.cells[0]:
		reply.run().refuse(wire.KeyFailed, fmt.Errorf("by its manifest, cell %d takes part in a handover, and it is in cell %d", k.cells[0], k.self.Cell))
	default:
		step(reply)
	}
}

// forSuccessor calls then if the text is of a signed successor to this epoch that
// the party's own operator signed. By that time the party makes no more keys.
func (k *Holder) forSuccessor(text []byte, reply responder, then func(*dkg.Roster)) {
	if k.successor == nil || !bytes.Equal(text, k.shown) {
		k.readSuccessor(text, reply, then)
		return
	}
	switch {
	case !k.closedOnDisk:
		var ids []byte
		for _, id := range k.late {
			ids = append(ids, id[:]...)
		}
		var err error
		k.useDisk(func() { err = k.vault.disk.Replace(closedFile, ids) }, func() {
			if err != nil {
				reply.refuse(wire.KeyFailed, diskError(err))
				return
			}
			k.closedOnDisk = true
			k.forSuccessor(text, reply, then)
		})
	case !k.successor.Givers().Has(k.self.Party):
		reply.refuse(wire.KeyDenied, errUnsigned)
	case !k.current():
		reply.refuse(wire.KeyLater, errors.New("it is catching up with its peers"))
	default:
		then(NewRoster(k.successor))
	}
}

func (k *Holder) readSuccessor(text []byte, reply responder, then func(*dkg.Roster)) {
	var m *manifest.Manifest
	var err error
	k.host.Work(host.Background, func() { m, err = manifest.Parse(text) }, func() {
		if err == nil && (m.Predecessor == nil || m.Source().Cluster() != k.member.Cluster) {
			err = errors.New("that is no successor to its epoch")
		} else if err == nil {
			err = m.Follows(m.Source())
		}
		if err != nil {
			reply.refuse(wire.KeyDenied, err)
			return
		}
		if k.successor == nil || k.successor.Cluster() != m.Cluster() {
			k.host.Log().Warn("this epoch has a signed successor, and makes no more keys",
				"successor", short(ident.Digest(m.Cluster().ID)), "signed_by", m.Givers().String())
		}
		k.shown, k.successor = text, m
		k.closeEpoch()
		k.forSuccessor(text, reply, then)
	})
}

// sumUp passes done the estate that the party's keys make for an epoch.
func (k *Holder) sumUp(heir *dkg.Roster, done func(dkg.Estate)) {
	count := k.table.size
	if k.summed.successor == heir.Cluster.ID && k.summed.shares == count {
		done(k.summed.estate)
		return
	}
	var estate dkg.Estate
	k.host.Work(host.Background, func() {
		ids := make([]ident.Key, count)
		for position := range count {
			ids[position] = k.table.at(position).id
		}
		estate = heir.Estate(ids)
	}, func() {
		k.summed.successor, k.summed.shares, k.summed.estate = heir.Cluster.ID, count, estate
		done(estate)
	})
}

// will says what the party leaves to a successor.
func (k *Holder) will(m *wire.Will, reply carrier) {
	k.forSuccessor(m.Successor, reply.run(), func(successor *dkg.Roster) {
		if m.List {
			reply(k.lots(m.From))
			return
		}
		k.sumUp(successor, func(e dkg.Estate) {
			left := k.member.Endorse(dkg.Left, successor.Closing(e).ID)
			reply(wire.HandoverReply{RunReply: wire.RunReply{Endorsement: left}, Estate: e})
		})
	})
}

func (k *Holder) lots(from int) (page wire.HandoverReply) {
	runs := k.runs[min(from, len(k.runs)):]
	page.More = len(runs) > wire.MaxCatalogPage
	for _, r := range runs[:min(len(runs), wire.MaxCatalogPage)] {
		lot := wire.Lot{CatalogEntry: r.CatalogEntry}
		if r.Keys > 0 {
			lot.Group = k.Group(k.table.at(r.first))
		}
		page.Lots = append(page.Lots, lot)
	}
	return page
}

// bequeath deals the party's shares of some runs' keys to a successor.
func (k *Holder) bequeath(m *wire.Bequeath, reply carrier) {
	k.forSuccessor(m.Successor, reply.run(), func(successor *dkg.Roster) {
		var sources []*run
		keys := 0
		for _, id := range m.Sources {
			r := k.byID[id]
			if r == nil {
				reply.run().refuse(wire.KeyLater, fmt.Errorf("it lacks transcript %s", short(id)))
				return
			}
			sources, keys = append(sources, r), keys+r.Keys
		}
		switch {
		case keys > dkg.MaxKeys:
			reply.run().refuse(wire.KeyFailed, dkg.ErrSources)
		case !m.Enclose:
			k.dealTo(successor, m, sources, wire.HandoverReply{}, reply)
		default:
			k.readRuns(sources, func(records []*dkg.Record) {
				if slices.Contains(records, nil) {
					reply.run().refuse(wire.KeyLater, errors.New("one of its transcripts is damaged"))
					return
				}
				var answer wire.HandoverReply
				for _, rec := range records {
					answer.Sources = append(answer.Sources, *rec)
				}
				k.dealTo(successor, m, sources, answer, reply)
			})
		}
	})
}

func (k *Holder) dealTo(successor *dkg.Roster, m *wire.Bequeath, sources []*run, answer wire.HandoverReply, reply carrier) {
	var fresh [32]byte
	k.host.Random(fresh[:])
	var err error
	k.host.Work(host.Background, func() {
		run := &dkg.Run{Serial: m.Serial, Handover: dkg.Handover{Dealers: m.Dealers, Sources: m.Sources}}
		shares := make([]frost.KeyShare, 0, dkg.MaxKeys)
		defer clear(shares[:dkg.MaxKeys])
		for _, r := range sources {
			for i := range uint32(r.Keys) {
				s := k.table.at(r.first + i)
				run.Group, run.Labels, shares = k.Group(s), append(run.Labels, string(k.table.label(s))), append(shares, s.Secret)
			}
		}
		var d *dkg.Dealing
		if d, err = k.member.Bequeath(successor, run, shares, fresh); err == nil {
			answer.Dealing = k.member.PublishTo(successor, run, d)
		}
	}, func() {
		if err != nil {
			reply.run().refuse(wire.KeyFailed, err)
			return
		}
		reply(answer)
	})
}
