package names

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Cancellation is a client's order that a name yield no more signatures, on any message (rules 13 and 31).
type Cancellation struct {
	Sender ident.Peer
	// Turn, unless its serial is zero, is a ballot to promise, which is to finish a vote.
	Turn wire.Turn
	Row  *check.Row
	Key  *ident.Key
	// MayUse reports whether the client may use another key, under which the seat knows the name.
	MayUse func(ident.Key) bool
}

// target returns the entry that a cancel stops, or else why it stops none.
func (s *Stamp) target(c *Cancellation, now time.Duration) (*Entry, wire.Finding) {
	e, refusal := s.bind(c.Sender.Coordinator, c.Row, c.Key)
	if e != nil && e.digest != c.Row.Digest && e.key != *c.Key && !c.MayUse(e.key) {
		return nil, e.show(wire.Conflict, c.Row.Digest, now)
	}
	return e, refusal
}

// Mark begins a cancel: the name admits no more spends. If it returns an entry, the question may be held until that
// changes, or until the given time, so that a ballot under way can finish. With shares released and no vote, the ID would stay in doubt.
func (s *Stamp) Mark(c *Cancellation, wait, now time.Duration) (_ *Entry, until time.Duration) {
	e, _ := s.target(c, now)
	if e == nil || c.Turn.Serial != 0 {
		return nil, 0
	}
	if e.spared = !e.stopped() && len(e.flights) > 0; e.spared || e.active() {
		until = max(e.begunAt, e.activeAt) + wait
	}
	s.mark(c.Sender.Coordinator, e.name)
	return e, until
}

func (s *Stamp) mark(sender uint16, name results.Name) {
	if !s.cancelled[name] {
		s.cancelled[name] = true
		s.tallyOf(sender).unsettled += cancelledBytes
	}
}

// Cancel ends a cancel: the name releases nothing more, and still promises and votes.
// A name with a result is marked too, since that result may prove invalid and be undone.
func (s *Stamp) Cancel(c *Cancellation, now time.Duration) wire.Finding {
	e, finding := s.target(c, now)
	if e == nil && (finding.Verdict != wire.Settled || s.stage != open) {
		return finding
	}
	if !s.cancelled[c.Row.Name] && s.Barred[c.Sender.Coordinator] {
		return wire.Finding{Verdict: wire.Withheld}
	}
	s.mark(c.Sender.Coordinator, c.Row.Name)
	if e == nil {
		return finding
	}
	e.spared = false
	s.Changed(e)
	if c.Turn.Serial != 0 {
		return e.prepare(c.Sender.Incarnation, c.Turn, c.Row.Digest, now)
	}
	return e.show(wire.Cancelled, c.Row.Digest, now)
}

// Stop cancels a name on other seats' word, whatever its message.
func (s *Stamp) Stop(payer uint16, name results.Name) {
	e, settled := s.find(name)
	if s.stage != open || s.Barred[payer] {
		return
	}
	if s.mark(payer, name); e == nil && !settled {
		s.meet(payer, &check.Row{Name: name}, new(ident.Key))
	}
}

// CloseName closes a name that has no result (rule 14). So that no coordinator can end an ID which the others
// could sign, it must be cancelled, or else be of the row's message, under a stamp that has lost a seat.
func (s *Stamp) CloseName(sender uint16, row *check.Row, key *ident.Key, seatLost bool) {
	if !s.cancelled[row.Name] && !seatLost {
		return
	}
	if e, _ := s.bind(sender, row, key); e != nil && (s.cancelled[row.Name] || e.digest == row.Digest) {
		s.mark(sender, row.Name)
		e.closed, e.signed, e.spared, e.acceptor = true, false, false, acceptor{}
		s.Changed(e)
	}
}
