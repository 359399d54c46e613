package flight

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// outbox is what a lane's members have yet to be sent, in order. A batch waits there for
// its fingerprints. A lease that overtook it could give up the very block that it uses.
type outbox []*letter

// letter is a place in an outbox.
type letter struct {
	post func() // nil until it is ready
}

// reserve takes the next place, and returns the function that fills it.
func (o *outbox) reserve() (ready func(post func())) {
	place := new(letter)
	*o = append(*o, place)
	return func(post func()) {
		for place.post = post; len(*o) > 0 && (*o)[0].post != nil; {
			next := (*o)[0]
			(*o)[0], *o = nil, (*o)[1:]
			next.post()
		}
	}
}

func (d *Dispatcher) sendLease(l *lane, to ident.Peer, m *wire.Lease) {
	l.outbox.reserve()(func() { d.Host.Send(to, m) })
}
