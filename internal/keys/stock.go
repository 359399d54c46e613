package keys

import (
	"errors"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/protocol/wire"
)

// stock is a session for keys that have no labels yet. A later Deal may take some
// of them, and is then answered as its Check would be.
type stock struct {
	session
	used []bool // by key
}

func (k *Holder) stockOf(from ident.Peer, ticket wire.Ticket) *stock {
	if i := slices.IndexFunc(k.stocks, func(s *stock) bool { return s.coordinator == from && s.ticket == ticket }); i >= 0 {
		return k.stocks[i]
	}
	return nil
}

func (k *Holder) endStocks(doomed func(*stock) bool) {
	k.stocks = slices.DeleteFunc(k.stocks, func(s *stock) bool {
		if s.ended = doomed(s); s.ended {
			clear(s.keys)
		}
		return s.ended
	})
}

// dealAhead begins a stock, in place of its coordinator's oldest if need be.
func (k *Holder) dealAhead(from ident.Peer, m *wire.Deal, reply responder) {
	if k.stockOf(from, m.Ticket) != nil {
		reply.refuse(wire.KeyLater, errors.New("it has dealt for that run already"))
		return
	}
	theirs := slices.DeleteFunc(slices.Clone(k.stocks), func(s *stock) bool { return s.coordinator.Identity() != from.Identity() })
	k.endStocks(func(s *stock) bool { return len(theirs) >= wire.StockQuota && s == theirs[0] })
	s := &stock{used: make([]bool, wire.StockKeys), session: session{
		coordinator: from, ticket: m.Ticket, run: *dkg.StockRun(uint64(m.Ticket), wire.StockKeys), leaseEnd: k.host.Now(),
	}}
	k.stocks = append(k.stocks, s)
	k.makeDealing(&s.session, wire.RunReply{}, reply)
}

// cut gives a session that has just begun its keys and transcript, if the stock that it names has them.
func (k *Holder) cut(s *session, m *wire.Deal) bool {
	from, end := k.stockOf(s.coordinator, m.Stock), m.First+len(s.run.Labels)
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
func (k *Holder) strands(s *session) bool {
	return s.transcript != nil && k.locks[s.transcript.ID] == nil && k.byID[s.transcript.ID] == nil
}

func (s *session) expired(now time.Duration) bool { return now > s.leaseEnd+sessionGrace }
