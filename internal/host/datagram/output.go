package datagram

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

// Sink sends datagrams that lie end to end, each of size bytes. It may lose them,
// and must not keep the slice.
type Sink func(datagrams []byte, size int)

// maxDepartures bounds the times of sending that are remembered.
const maxDepartures = 1 << 12

// departure is when the packets up to last were sent.
type departure struct {
	last uint64
	at   time.Duration
}

// output numbers and seals packets, and learns about the path from their fate.
type output struct {
	box           *box
	sink          Sink
	pipes         func(packet []byte) // nil while TCP means TLS alone
	control       []byte              // frames for TLS
	ack           ack                 // for the packets of this poll
	number, pings uint64

	room  *[]byte // borrowed while there is a burst
	burst []byte
	size  int // of each datagram in it

	departures []departure
	forgotten  uint64 // the newest packet that they no longer cover
	answered   ack
	trip       congestion.Trip
	loss       lossMeter
	settledAt  time.Duration // from when that counts on TCP
	cover      cover
}

func (o *output) send(now time.Duration, p *packet, by way) {
	numbers := &o.number
	if p.kind.probes() {
		numbers = &o.pings
	}
	*numbers++
	p.number, p.ack = *numbers, o.ack
	if by == overTCP || p.kind != kindShard && p.kind != kindEagerShard || overhead+len(p.bytes) != o.size || len(o.burst)+o.size > MaxRun {
		o.flush()
	}
	if o.room == nil {
		o.room = borrowRoom()
		o.burst = (*o.room)[:0]
	}
	start := len(o.burst)
	o.burst = o.appendSealed(o.burst, p)
	if o.size = len(o.burst) - start; by == overTCP {
		o.sendByTCP(o.burst)
		o.burst = o.burst[:0]
	}

	if p.kind.probes() {
		return
	}
	if n := len(o.departures); n > 0 && o.departures[n-1].at == now {
		o.departures[n-1].last = o.number
		return
	} else if n == maxDepartures {
		o.forgotten, o.departures = o.departures[0].last, o.departures[1:]
	}
	o.departures = append(o.departures, departure{o.number, now})
}

func (o *output) appendSealed(dst []byte, p *packet) []byte {
	start := len(dst)
	dst = slices.Grow(p.appendTo(append(dst, make([]byte, sealSize)...)), tagSize)
	o.box.seal(dst[start:])
	return dst
}

func (o *output) sendByTCP(packet []byte) {
	if o.pipes != nil {
		o.pipes(packet)
	} else {
		o.control = control{verb: verbPacket, body: packet}.appendFrame(o.control)
	}
}

func (o *output) flush() {
	if len(o.burst) > 0 {
		o.sink(o.burst, o.size)
	}
	if o.room != nil {
		*o.room = o.burst
		rooms.Put(o.room)
		o.room, o.burst = nil, nil
	}
}

// measure returns the round trip that an acknowledgement shows, and how many
// packets it is the first to account for. It shows nothing unless it has news.
func (o *output) measure(now time.Duration, a ack, by way, queued bool) (sample time.Duration, packets, lost int, ok bool) {
	before := o.answered
	if a.newest <= before.newest {
		return 0, 0, 0, false
	}
	o.answered = a
	packets, lost = int(a.newest-before.newest), int(a.lost-before.lost)
	if by != overTCP || now >= o.settledAt {
		o.loss.add(now, packets, lost)
	}
	if by == overTCP {
		o.cover.random.add(now, packets, lost)
	} else {
		o.cover.add(now, fate{packets, lost, int(a.runs - before.runs)}, queued, &o.trip)
	}
	for o.departures[0].last < a.newest {
		o.forgotten, o.departures = o.departures[0].last, o.departures[1:]
	}
	if a.newest <= o.forgotten || a.held == maxHeldTime {
		return 0, 0, 0, false
	}
	sample = max(now-o.departures[0].at-a.held, 10*time.Microsecond)
	o.trip.Add(now, sample)
	return sample, packets, lost, true
}
