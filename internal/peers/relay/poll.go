package relay

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/ask"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// pollWait is how long a poll waits for a party that is linked and silent.
const pollWait = time.Second

type poll struct {
	ask.Poll
	answers []service.Acknowledgement
}

// Poll puts a command's challenge to every party that is linked, and passes done
// their answers with the relay's files. The command checks all of it.
func (r *Relay) Poll(fresh policy.Challenge, done func(service.SignedState)) {
	q := new(poll)
	r.polls.Ask(r.host, q, r.Parties(), pollWait, func(t wire.Ticket, _ ident.Peer) wire.Message { return &wire.Challenge{Ticket: t, Fresh: fresh} }, func() {
		done(service.SignedState{Acknowledgements: q.answers, Policies: r.All(), Revisions: r.history.Revisions()})
	})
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
	r.polls.Hear(m.Ticket, from, func(q *poll) {
		q.answers = append(q.answers, service.Acknowledgement{Cell: from.Cell, Party: from.Party, Signed: m.Signed})
	})
}
