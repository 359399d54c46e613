package reserve

import (
	"math"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

const (
	surveyPeriod = 2 * time.Second
	surveyRetry  = 300 * time.Millisecond
	movePause    = 200 * time.Millisecond
	// partialPause follows a move that left out a party which is up.
	partialPause = 3 * time.Second
)

// survey asks the seats which chunks they have not granted to anyone.
type survey struct {
	ticket   wire.Ticket
	panel    ident.PanelID
	chunks   []*chunk
	free     []int
	taken    []int
	answered ident.PartySet
}

func (r *Reserve) startSurvey() {
	n := len(r.chunks)
	r.survey = &survey{ticket: host.NewTicket(r.Host), panel: r.id, chunks: slices.Clone(r.chunks), free: make([]int, n), taken: make([]int, n)}
	r.surveyAt = r.Host.Now() + surveyPeriod
	if slices.ContainsFunc(r.chunks, func(c *chunk) bool { return !c.confirmed }) {
		r.surveyAt = r.Host.Now() + surveyRetry + r.farthest()
	}
	m := &wire.Survey{Ticket: r.survey.ticket, Panel: r.id, Spans: spansOf(r.chunks)}
	for i := range r.panel.Seats {
		r.Host.Send(r.panel.Peer(i), m)
	}
}

func (r *Reserve) farthest() (roundTrip time.Duration) {
	for _, l := range r.Links.All() {
		roundTrip = max(roundTrip, l.RoundTrip)
	}
	return roundTrip
}

// Surveyed takes a seat's report. A chunk is dropped on the word of two seats,
// never of one (rule 15).
func (r *Reserve) Surveyed(from ident.Peer, m *wire.Surveyed) {
	s := r.survey
	if s == nil || s.ticket != m.Ticket || s.panel != r.id || r.panel.Index(from) < 0 || s.answered.Has(from.Party) {
		return
	}
	s.answered = s.answered.With(from.Party)
	if !m.Seated {
		r.unseated = r.unseated.With(from.Party)
		return
	}
	lost := map[*chunk]bool{}
	quorum := r.Cluster.DrawQuorum()
	for i, c := range s.chunks {
		if m.Free.Has(i) {
			s.free[i]++
		} else {
			s.taken[i]++
		}
		c.confirmed = c.confirmed || s.free[i] >= quorum
		lost[c] = s.taken[i] >= 2 && s.taken[i] > r.seated().Len()-quorum
	}
	r.discard(func(c *chunk) bool { return lost[c] }, "another incarnation of this party has claimed them")
}

// candidates is a panel of every other party that is up.
func (r *Reserve) candidates() ident.Panel {
	panel := ident.Panel{Kind: ident.KindReserve, Cell: r.self.Cell, Owner: r.self.Party}
	for peer := range r.Links.Live(r.Cluster.Everyone().Without(r.self.Party)) {
		panel.Seats = append(panel.Seats, ident.Seat{Party: peer.Party, Incarnation: peer.Incarnation})
	}
	return panel
}

// lost is the parties whose seats will never grant again, as far as can be told.
func (r *Reserve) lost() ident.PartySet {
	set := r.unseated
	for i, seat := range r.panel.Seats {
		if r.Links.Replaced(r.panel.Peer(i)) {
			set = set.With(seat.Party)
		}
	}
	return set
}

// moveDue reports whether a better panel can be had now, and the chunks can
// either follow or are past saving. Otherwise waiting may still save them.
func (r *Reserve) moveDue() bool {
	candidates, quorum := r.candidates(), r.Cluster.DrawQuorum()
	if len(candidates.Seats) < quorum {
		return false
	}
	if r.drawable() {
		return len(candidates.Seats) > r.seated().Len() || r.nextIndex > math.MaxUint32/2
	}
	return len(r.chunks) == 0 || len(r.panel.Seats)-r.lost().Len() < quorum
}

func (r *Reserve) considerMove() {
	if !r.moveDue() {
		return
	}
	r.moving = true
	candidates := r.candidates()
	r.Opener.Open(candidates, r.Cluster.DrawQuorum(), func(panel *ident.Panel) {
		r.moveAt = r.Host.Now() + movePause
		if panel == nil || len(panel.Seats) < len(candidates.Seats) || r.unseated != 0 {
			r.moveAt += partialPause
		}
		switch {
		case panel == nil || !r.moveDue() || r.drawable() && len(panel.Seats) < r.seated().Len():
			r.moving = false
		case len(r.chunks) > 0 && r.drawable():
			r.move(*panel)
		default:
			r.adopt(*panel, nil, r.chunks)
		}
	})
}

// move claims every chunk for the new panel. Their serials stay as they are.
func (r *Reserve) move(panel ident.Panel) {
	chunks := r.chunks
	r.chunks, r.inMove = nil, pairsOf(chunks)
	r.withdraw(wire.ClaimMove, panel.ID(), chunks, func(w *safety.Withdrawal) {
		var granted, refused []*chunk
		for i, c := range chunks {
			if custody, ok := w.Moved(i); ok {
				c.Custody, granted = custody, append(granted, c)
			} else {
				refused = append(refused, c)
			}
		}
		r.adopt(panel, granted, refused)
	})
}

// adopt makes panel the reserve's, with the chunks that were granted to it.
func (r *Reserve) adopt(panel ident.Panel, granted, lost []*chunk) {
	r.Host.Log().Info("reserve has a new panel", "witnesses", panel.Parties().String(), "kept", pairsOf(granted), "burned", pairsOf(lost))
	// Chunks that were sealed during the move belong to the old panel.
	lost = append(lost, slices.DeleteFunc(slices.Clone(r.chunks), func(c *chunk) bool { return slices.Contains(lost, c) })...)
	for _, c := range granted {
		c.confirmed = true
	}
	r.panel, r.id, r.chunks, r.nextIndex, r.unseated = panel, panel.ID(), granted, 0, 0
	r.moving, r.inMove, r.making = false, 0, nil
	r.remove(lost)
	r.save()
}
