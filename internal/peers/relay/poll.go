package relay

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// pollWait is how long a poll waits for a party that is linked and silent.
const pollWait = time.Second

type polls struct {
	last wire.Ticket
	open []*poll
}

type poll struct {
	ticket  wire.Ticket
	awaited []ident.Peer
	answers []service.Acknowledgement
	done    func(service.SignedState)
}

// Poll puts a command's challenge to every party that is linked, and passes done
// their answers with the relay's files. The command checks all of it.
func (r *Relay) Poll(fresh policy.Challenge, done func(service.SignedState)) {
	r.polls.last++
	q := &poll{ticket: r.polls.last, awaited: r.Parties(), done: done}
	r.polls.open = append(r.polls.open, q)
	for _, party := range q.awaited {
		r.host.Send(party, &wire.Challenge{Ticket: q.ticket, Fresh: fresh})
	}
	if len(q.awaited) == 0 {
		r.finish(q)
		return
	}
	r.host.After(pollWait, func() { r.finish(q) })
}

// Parties lists the parties that are linked.
func (r *Relay) Parties() (parties []ident.Peer) {
	for _, p := range r.peers {
		if p.IsParty() {
			parties = append(parties, p.Peer)
		}
	}
	return parties
}

func (r *Relay) takeAcknowledgement(from ident.Peer, m *wire.Acknowledgement) {
	for _, q := range r.polls.open {
		if i := slices.Index(q.awaited, from); i >= 0 && q.ticket == m.Ticket {
			q.answers = append(q.answers, service.Acknowledgement{Cell: from.Cell, Party: from.Party, Signed: m.Signed})
			if q.awaited = slices.Delete(q.awaited, i, i+1); len(q.awaited) == 0 {
				r.finish(q)
			}
			return
		}
	}
}

func (r *Relay) finish(q *poll) {
	if i := slices.Index(r.polls.open, q); i >= 0 {
		r.polls.open = slices.Delete(r.polls.open, i, i+1)
		q.done(service.SignedState{Acknowledgements: q.answers, Policies: r.All(), Revisions: r.history.Revisions()})
	}
}
