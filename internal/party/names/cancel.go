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
	Sender uint16
	Row    *check.Row
	Key    *ident.Key
	// MayUse reports whether the client may use another key, under which the seat knows the name.
	MayUse func(ident.Key) bool
}

// target returns the entry that a cancel stops, or else why it stops none.
func (s *Stamp) target(c *Cancellation) (*Entry, wire.Finding) {
	e, refusal := s.bind(c.Sender, c.Row, c.Key)
	if refusal.Verdict != wire.Conflict {
		return e, refusal
	}
	e, _ = s.find(c.Row.Name)
	if e.key != *c.Key && !c.MayUse(e.key) {
		return nil, refusal
	}
	return e, wire.Finding{}
}

// Mark begins a cancel: the name admits no more spends. If it returns an entry, the question may be held
// until that changes, or until the given time, so that spends which were admitted can finish. Their other
// members may have released shares already, and with some released and some not, the ID would stay in doubt.
func (s *Stamp) Mark(c *Cancellation, wait time.Duration) (_ *Entry, until time.Duration) {
	e, _ := s.target(c)
	if e == nil || e.stopped() || len(e.flights) == 0 {
		return nil, 0
	}
	s.mark(c.Sender, e.name)
	e.spared = true
	return e, e.admittedAt + wait
}

func (s *Stamp) mark(sender uint16, name results.Name) {
	if !s.cancelled[name] {
		s.cancelled[name] = true
		s.tallyOf(sender).unsettled += cancelledBytes
	}
}

// Cancel ends a cancel: the name releases nothing more, and the asker learns the share kept.
// A name with a result is marked too, since that result may prove invalid and be undone.
func (s *Stamp) Cancel(c *Cancellation, now time.Duration) wire.Finding {
	e, finding := s.target(c)
	if e == nil && (finding.Verdict != wire.Settled || s.stage != open) {
		return finding
	}
	if !s.cancelled[c.Row.Name] && s.Barred[c.Sender] {
		return wire.Finding{Verdict: wire.Withheld}
	}
	s.mark(c.Sender, c.Row.Name)
	if e == nil {
		return finding
	}
	e.spared = false
	s.Changed(e)
	if e.digest != c.Row.Digest {
		return e.conflict()
	}
	_, age := e.showKept(now)
	return wire.Finding{Verdict: wire.Cancelled, Kept: e.kept, Age: age}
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
