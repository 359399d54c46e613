package sim

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	reconnectPeriod = 100 * ms
	// maxRecorded bounds the messages that are kept for replay.
	maxRecorded = 64
)

// weather is how badly the network treats messages. The rates are per message.
type weather struct {
	loss, duplication, replay, reordering, misrouting float64
	// eaten has a bit for each type of message that is always lost.
	eaten uint64
}

type network struct {
	// excusedUntil is, for each party, when its peers must have recovered from last missing it.
	excusedUntil [ident.MaxParties + 1]time.Duration

	// censor, unless nil, may change each message before it is encoded.
	censor func(wire.Message)

	weather
	// barred is like eaten, and outlasts a heal.
	barred   uint64
	latency  time.Duration // the most that a message takes in calm weather
	cuts     []cut
	recorded []parcel
	dealt    int // spends that were dealt to one of several memory clones
	// filter, if set, may take a message out of the network by returning false.
	filter func(parcel) bool
	// related reports whether two processes dial each other.
	related func(a, b *process) bool
}

// cut loses what one process sends to another.
type cut struct{ from, to *process }

// end is one process's end of a connection. Each end learns by itself that the
// connection has opened or closed.
type end struct {
	owner   *process
	far     *end
	open    bool
	closing bool
	arrival [2]time.Duration // of the last urgent and bulk message on its way here
}

// parcel is a message on its way to an end.
type parcel struct {
	to      *end
	kind    wire.Type
	encoded []byte
}

func (pc parcel) from() *process { return pc.to.far.owner }

func (w *world) blocked(from, to *process) bool {
	return from.side != to.side && from.side != 0 && to.side != 0 || slices.Contains(w.cuts, cut{from, to})
}

// reconnect opens a connection between each two processes that lack one and could have it.
func (w *world) reconnect() {
	down := w.cluster.Everyone()
	for i, a := range w.processes {
		down = down.Without(a.peer.Party)
		for _, b := range w.processes[:i] {
			if !w.related(a, b) || slices.ContainsFunc(a.ends, func(e *end) bool { return e.far.owner == b && !e.closing }) {
				continue
			}
			if a.paused || b.paused || w.blocked(a, b) || w.blocked(b, a) {
				w.lose(a, b)
				w.lose(b, a)
				continue
			}
			near, far := connection(a, b)
			for _, e := range []*end{near, far} {
				d := w.latency + w.upTo(w.latency)
				e.arrival = [2]time.Duration{w.now + d, w.now + d}
				e.owner.ends = append(e.owner.ends, e)
				w.after(d, e.opens)
			}
		}
	}
	for p := range down.All() {
		w.excusedUntil[p] = w.now + recovery
	}
}

// lose notes if one party cannot reach another.
func (w *world) lose(by, lost *process) {
	if by.peer.IsParty() && lost.peer.IsParty() {
		w.excusedUntil[lost.peer.Party] = w.now + recovery
	}
}

// lostSince gives the parties that some party has missed since then, or shortly before.
func (w *world) lostSince(then time.Duration) (lost ident.PartySet) {
	for p := range w.cluster.Everyone().All() {
		if w.excusedUntil[p] > then {
			lost = lost.With(p)
		}
	}
	return lost
}

func connection(a, b *process) (near, far *end) {
	near, far = &end{owner: a}, &end{owner: b}
	near.far, far.far = far, near
	return near, far
}

// linked reports whether the process has an open connection to any copy of peer.
func (p *process) linked(peer ident.Peer) bool {
	return slices.ContainsFunc(p.ends, func(e *end) bool { return e.open && e.far.owner.peer == peer })
}

func (e *end) opens() {
	peer := e.far.owner.peer
	known := e.owner.linked(peer)
	if e.open = true; !known {
		e.owner.step(func(p *process) { p.machine.LinkUp(peer) })
	}
}

// close has the end find out, after a delay and what is on its way, that the connection is gone.
func (w *world) close(e *end, delay time.Duration) {
	if e.closing {
		return
	}
	e.closing = true
	w.lose(e.owner, e.far.owner)
	w.after(max(delay, e.arrival[0]-w.now), func() {
		p, peer := e.owner, e.far.owner.peer
		e.open, p.ends = false, slices.DeleteFunc(p.ends, func(o *end) bool { return o == e })
		if !p.linked(peer) {
			p.step(func(p *process) { p.machine.LinkDown(peer) })
		}
	})
}

// reset breaks a connection. One end may notice long after the other has dialled again.
func (w *world) reset(e *end) {
	w.close(e, w.anyScale(20*ms))
	w.close(e.far, w.anyScale(400*ms))
}

// copyConnection gives a memory clone what its original has at e.
func (w *world) copyConnection(e *end, twin *process) {
	if !e.open {
		return
	}
	near, far := connection(twin, e.far.owner)
	near.open, twin.ends = true, append(twin.ends, near)
	if e.closing || !e.far.open {
		w.close(near, w.latency)
		return
	}
	far.open, far.owner.ends = true, append(far.owner.ends, far)
}

// send puts a message on the oldest connection to each copy of a peer. Spends
// are dealt out among memory clones in turn, if the attackers want that.
func (w *world) send(from *process, to ident.Peer, m wire.Message) {
	if w.censor != nil {
		w.censor(m)
	}
	encoded := wire.Append(make([]byte, 0, 96), m)
	w.note(from, encoded)
	w.sighted(from, to, m)
	if from.clock.setBack || from.cheat != nil {
		if _, err := wire.Decode(encoded); err != nil {
			return // such as a negative duration, which a real link refuses too
		}
	}
	routes := make([]*end, 0, 2)
	for _, e := range from.ends {
		if e.open && e.far.owner.peer == to && !slices.ContainsFunc(routes, func(o *end) bool { return o.owner == e.far.owner }) {
			routes = append(routes, e.far)
		}
	}
	if len(routes) > 1 && m.Type() == wire.TypeSpend && w.attackers.deal {
		w.dealt++
		routes = routes[w.dealt%len(routes):][:1]
	}
	for _, e := range routes {
		w.post(parcel{e, m.Type(), encoded})
	}
}

func (w *world) post(pc parcel) {
	from, e := pc.from(), pc.to
	if w.blocked(from, e.owner) || e.closing || (w.eaten|w.barred)>>pc.kind&1 == 1 || w.chance(w.loss) || w.filter != nil && !w.filter(pc) {
		return
	}
	class := 0
	if pc.kind.Bulk() {
		class = 1
	}
	delay := w.latency/2 + w.upTo(w.latency/2) + from.lag + e.owner.lag
	if w.chance(w.reordering) {
		delay += w.anyScale(400 * ms)
	} else {
		e.arrival[class] = max(e.arrival[class], w.now+delay)
		delay = e.arrival[class] - w.now
	}
	w.after(delay, pc.deliver)
	if w.chance(w.duplication) {
		w.after(delay+w.anyScale(100*ms), pc.deliver)
	}
	if w.replay > 0 && pc.kind != wire.TypeBeat {
		w.record(pc)
	}
	if pc.kind == wire.TypeReceipt && w.chance(w.misrouting) {
		w.misroute(pc)
	}
}

func (pc parcel) deliver() {
	if from := pc.from().peer; pc.to.open {
		pc.to.owner.step(func(p *process) { p.receive(from, pc.encoded) })
	}
}

// record keeps a message, and may deliver an old one again, to whichever
// incarnations are now at the two ends.
func (w *world) record(pc parcel) {
	if len(w.recorded) < maxRecorded {
		w.recorded = append(w.recorded, pc)
	} else {
		w.recorded[w.rand.IntN(maxRecorded)] = pc
	}
	old := pick(w, w.recorded...)
	if !w.chance(w.replay) {
		return
	}
	for _, p := range w.all(func(p *process) bool { return p.peer.Identity() == old.to.owner.peer.Identity() }) {
		for _, e := range p.ends {
			// Only a receipt is bound to its incarnations by something other than the link.
			if same := p.peer == old.to.owner.peer && e.far.owner.peer == old.from().peer; same ||
				old.kind == wire.TypeReceipt && e.far.owner.peer.Party == old.from().peer.Party {
				w.after(w.upTo(w.latency), parcel{e, old.kind, old.encoded}.deliver)
			}
		}
	}
}

// misroute hands a receipt back to its issuer, and to its recipient, as though
// it came from each of their peers.
func (w *world) misroute(pc parcel) {
	w.mark(ReceiptMisrouted)
	for _, e := range slices.Concat(pc.from().ends, pc.to.owner.ends) {
		if e != pc.to && e.far.owner.peer.IsParty() {
			w.after(w.upTo(w.latency), parcel{e, pc.kind, pc.encoded}.deliver)
		}
	}
}
