package links

import (
	"slices"

	"keelway.example/oncesig/internal/host/datagram"
)

// view shows the observer the messages that pass one point of a pipe, whether
// in frames or in datagrams.
type view struct {
	session *datagram.Observer
	side    datagram.Side // the sender's
	see     func(message []byte)
	keyed   func(datagram.ID) // if set, it is told when the session has its secrets
}

// watch gives the pipes their views. Where nothing is held or lost, one point is enough.
func (p *pair) watch(dialer, listener *socket, misled *misled, keyed func(datagram.ID)) {
	o, leaving, arriving := p.out.cfg.Observer, datagram.NewObserver(), datagram.NewObserver()
	set := func(pipe *pipe, side datagram.Side, source, sink *socket) {
		from, to := source.session.Hello.Peer, sink.session.Hello.Peer
		toSender := misled.latest(from, to)
		toRecipient := misled.latest(to, from)
		deliver := func(m []byte) {
			if !pipe.cfg.Direct { // or this goroutine might be the one to hear a confirmation
				toRecipient.Load().await()
			}
			o.Delivered(from, to, m)
			if pipe.cfg.Forge == nil {
				return
			}
			if lie := pipe.cfg.Forge(from, m); lie != nil {
				toSender.Store(&source.forgeries)
				source.tell(leaving, side.Other(), lie)
			}
		}
		pipe.sent = &view{leaving, side, func(m []byte) {
			if o.Sent(from, to, m); pipe.cfg.Direct {
				deliver(m)
			}
		}, keyed}
		if !pipe.cfg.Direct {
			pipe.delivered = &view{arriving, side, deliver, nil}
		}
	}
	set(p.out, datagram.Dialer, dialer, listener)
	set(p.back, datagram.Listener, listener, dialer)
}

func (v *view) frame(payload []byte) {
	v.session.Frame(v.side, payload, v.see)
	if id, known := v.session.Session(); known && v.keyed != nil {
		v.keyed(id)
	}
}

func (v *view) datagrams(d run) {
	for one := range slices.Chunk(d.bytes, d.size) {
		v.session.Datagram(v.side, one, v.see)
	}
}
