package create

import (
	"errors"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/protocol/wire"
)

// spares is a session for keys that have no labels yet. A later Deal may take some
// of them, and is then answered as its Check would be.
type spares struct {
	session
	used []bool // by key
}

func (k *Maker) sparesOf(from ident.Peer, ticket wire.Ticket) *spares {
	if i := slices.IndexFunc(k.spares, func(s *spares) bool { return s.coordinator == from && s.ticket == ticket }); i >= 0 {
		return k.spares[i]
	}
	return nil
}

func (k *Maker) endSpares(doomed func(*spares) bool) {
	k.spares = slices.DeleteFunc(k.spares, func(s *spares) bool {
		if s.ended.Store(doomed(s)); s.ended.Load() {
			clear(s.keys)
		}
		return s.ended.Load()
	})
}

// dealAhead begins a set of spares, in place of its coordinator's oldest if need be.
func (k *Maker) dealAhead(from ident.Peer, m *wire.Deal, reply Responder) {
	if k.sparesOf(from, m.Ticket) != nil {
		reply.Refuse(wire.KeyLater, errors.New("it has dealt for that run already"))
		return
	}
	theirs := slices.DeleteFunc(slices.Clone(k.spares), func(s *spares) bool { return s.coordinator.Identity() != from.Identity() })
	k.endSpares(func(s *spares) bool { return len(theirs) >= wire.SpareQuota && s == theirs[0] })
	s := &spares{used: make([]bool, wire.SpareKeys), session: session{
		coordinator: from, ticket: m.Ticket, run: *dkg.SpareRun(uint64(m.Ticket), wire.SpareKeys), leaseEnd: k.host.Now(),
	}}
	k.spares = append(k.spares, s)
	k.makeDealing(&s.session, wire.RunReply{}, reply)
}

// cut gives a session that has just begun its keys and transcript, if the spares that it names include them.
func (k *Maker) cut(s *session, m *wire.Deal) bool {
	from, end := k.sparesOf(s.coordinator, m.Spares), m.First+len(s.run.Labels)
	if from == nil || from.transcript == nil || end > len(from.used) || slices.Contains(from.used[m.First:end], true) {
		return false
	}
	s.transcript, s.keys = k.member.Cut(from.transcript, m.First, &s.run), slices.Clone(from.keys[m.First:end])
	clear(from.keys[m.First:end])
	for i := m.First; i < end; i++ {
		from.used[i] = true
	}
	return true
}

// strands reports whether a session that ends leaves a "checked" behind on labels that are free
// again. Their next keys must be dealt after it, or the parties could be split between the two runs.
func (k *Maker) strands(s *session) bool {
	return s.transcript != nil && k.store.LockOf(s.transcript.ID) == nil && k.store.Resident(s.transcript.ID) == nil
}

func (s *session) expired(now time.Duration) bool { return now > s.leaseEnd+SessionGrace }
