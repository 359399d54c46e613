package host

import (
	"encoding/binary"
	"time"

	"keelway.example/oncesig/internal/protocol/wire"
)

// Uint64 returns a random number.
func Uint64(h Host) uint64 {
	var b [8]byte
	h.Random(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// NewTicket returns a ticket that others cannot guess.
func NewTicket(h Host) wire.Ticket { return wire.Ticket(Uint64(h)) }

// Next is the first multiple of period that is at least a quarter period away.
func Next(now, period time.Duration) time.Duration {
	return (now+period/4)/period*period + period
}

// Every runs f as a step at each multiple of period, for ever.
func Every(h Host, period time.Duration, f func()) {
	now := h.Now()
	h.After(Next(now, period)-now, func() {
		f()
		Every(h, period, f)
	})
}

// Timers is those of some work that may end before them. A host's cannot be stopped, and would keep that work in memory.
type Timers struct{ set []*func() }

// After is [Host.After], unless Drop comes first.
func (t *Timers) After(h Host, wait time.Duration, f func()) {
	t.set = append(t.set, &f)
	h.After(wait, func() {
		if f != nil {
			f()
		}
	})
}

// Drop lets go of all that have been set.
func (t *Timers) Drop() {
	for _, f := range t.set {
		*f = nil
	}
	t.set = nil
}
