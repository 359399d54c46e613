package referee

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
)

// A cluster that called every ID in doubt would take no answer back. So the referee
// also works out, from the messages that it has seen, when a call is owed more than that.

// seating follows which processes have joined each stamp.
type seating struct {
	joining map[spendKey]ident.PanelID
	seats   map[ident.PanelID][]ident.Peer
	named   map[ident.PanelID]ident.PartySet // whether or not they joined
}

func (s *seating) noteJoin(from ident.Peer, to capture.Process, m *wire.Join) {
	if m.Panel.Kind == ident.KindStamp {
		s.joining[spendKey{to, from, m.Ticket}] = m.Panel.ID()
		s.named[m.Panel.ID()] = m.Panel.Parties()
	}
}

func (s *seating) noteJoined(from capture.Process, to ident.Peer, m *wire.Joined) {
	if stamp, asked := s.joining[spendKey{from, to, m.Ticket}]; asked {
		s.seats[stamp] = append(s.seats[stamp], from.Peer)
	}
}

// Calm is a cluster whose faults have ended, and none of whose processes has ever lied.
type Calm struct {
	// Up has one process for each party that runs.
	Up []ident.Peer
	// Coordinators is those that run.
	Coordinators []ident.Peer
	// Aged is the parties that may have closed stamps by their age.
	Aged ident.PartySet
}

func (c Calm) stillRuns(s release) bool { return slices.Contains(c.Coordinators, s.of.coordinator) }

// Debt is the least that a call must be given, if it is sent again for long enough.
type Debt uint8

// The debts.
const (
	Doubt       Debt = iota // any answer but a plain retry
	FinalAnswer             // a signature or a final refusal
	Signature
)

// Owed is what a call must be given in a calm.
func (r *Referee) Owed(call *service.Call, calm Calm) Debt {
	h := r.historyOf(call.ID)
	var up, seats ident.PartySet
	for _, p := range calm.Up {
		up = up.With(p.Party)
		if slices.Contains(r.seats[call.ID.Stamp.Panel], p) {
			seats = seats.With(p.Party)
		}
	}
	open := seats &^ calm.Aged
	enough := open.Len() >= r.cluster.Threshold
	heard := open == r.named[call.ID.Stamp.Panel] || up == r.cluster.Everyone()
	own := h.signed && h.request == requestOf(call)
	switch {
	case call.Op != service.Lookup && own && r.whole(h.holders)&up != 0:
		return Signature
	case call.Op == service.Sign && enough && len(h.requests) == 1 && !h.cancelled && !h.lostDeclaredSeats(open, r.cluster.Threshold, calm.Coordinators):
		return Signature
	case call.Op != service.Sign && enough && heard && len(h.signers) == 0:
		return FinalAnswer
	case up != r.cluster.Everyone():
	case seats == 0, call.Op == service.Cancel && !slices.ContainsFunc(h.signers, calm.stillRuns), call.Op == service.Sign && len(h.requests) == 1 && !h.cancelled && calm.Aged == 0:
		return FinalAnswer
	}
	return Doubt
}
