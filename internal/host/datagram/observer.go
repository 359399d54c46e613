package datagram

import (
	"sync"

	"keelway.example/oncesig/internal/crypto/seal"
)

// Observer reads both directions of a session without taking part. It is for a
// test harness that ends TLS in the middle, and so sees both offers. It is safe
// for concurrent use. A message that it emits is good only during that call.
type Observer struct {
	sides [2]struct {
		sync.Mutex
		in   *receiver
		room []byte
	}

	mu      sync.Mutex
	offers  offers
	offered [2]bool
}

// NewObserver returns an observer for one TLS connection.
func NewObserver() *Observer { return new(Observer) }

// Session is known once both offers have passed.
func (o *Observer) Session() (ID, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.offers.id(), o.offered == [2]bool{true, true}
}

// Frame reads a frame that passed over TLS, and emits the messages that it completes.
// One that no Session would send is emitted as it is, so that nothing passes unseen.
func (o *Observer) Frame(from Side, frame []byte, emit func(message []byte)) {
	switch c, ok := parseControl(frame); {
	case !ok:
		emit(frame)
	case c.verb == verbOffer:
		o.mu.Lock()
		defer o.mu.Unlock()
		o.offers[from], o.offered[from] = seal.Key(c.body), true
	case c.verb == verbPacket:
		o.Datagram(from, c.body, emit)
	}
}

// Forge returns a frame for TLS, which the other side takes for a message from this one.
func (o *Observer) Forge(from Side, message []byte) []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	return newMarker(o.offers[from]).appendFrame(nil, message)
}

// Challenge returns a frame for TLS, and the payload with which a session answers it
// once it has taken in all earlier frames. The other side ignores that answer.
func Challenge() (frame, answer []byte) {
	const number = 1<<(8*counterSize) - 1 // no trial counts so far
	return control{verb: verbAsk, number: number}.appendFrame(nil), control{verb: verbAnswer, number: number}.appendFrame(nil)[frameHeader:]
}

// Datagram reads a datagram, and emits the messages that it completes. It reports
// whether the datagram was authentic and new.
func (o *Observer) Datagram(from Side, datagram []byte, emit func(message []byte)) (ok bool) {
	o.read(from, emit, func(in *receiver) {
		p := in.open(&o.sides[from].room, datagram)
		if ok = p != nil; ok && (p.kind == kindShard || p.kind == kindEagerShard) {
			in.shard(p.group, p.shape, p.index, p.bytes)
		}
	})
	return ok
}

func (o *Observer) read(from Side, emit func(message []byte), feed func(*receiver)) {
	side := &o.sides[from]
	side.Lock()
	defer side.Unlock()
	if side.in == nil {
		if _, known := o.Session(); !known {
			return
		}
		o.mu.Lock()
		side.in = newReceiver(newBox(&o.offers, from))
		o.mu.Unlock()
	}
	feed(side.in)
	side.in.take(func(message []byte) {
		if emit(message); cap(message) > cap(side.in.spare) {
			side.in.spare = message
		}
	})
}
