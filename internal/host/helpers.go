package host

import (
	"encoding/binary"
	"time"

	"keelway.example/oncesig/internal/wire"
)

// Uint64 returns a random number.
func Uint64(h Host) uint64 {
	var b [8]byte
	h.Random(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// NewTicket returns a ticket that others cannot guess.
func NewTicket(h Host) wire.Ticket { return wire.Ticket(Uint64(h)) }

// Every runs f as a step each time period has passed, for ever.
func Every(h Host, period time.Duration, f func()) {
	var tick func()
	tick = func() {
		f()
		h.After(period, tick)
	}
	h.After(period, tick)
}
