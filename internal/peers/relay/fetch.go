package relay

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A peer is asked for one copy at a time, so that a thin link cannot fill with them (rule 33). If
// that is overdue, the peer is asked for an echo, which is small and waits in the same queue. An echo
// that comes first shows that the copy was lost. Until either has come, only other peers are asked.

// errand is what a peer has been asked. Questions are known by the relay's turns.
type errand struct {
	asked  [topics]uint64 // the last for each topic
	probed uint64         // the last for an echo
	open   uint64         // whose copy may be on its way, or zero
	due    time.Duration
}

// newErrand puts a peer behind those that have waited for their turn.
func newErrand(turn uint64) (e errand) {
	for topic := range e.asked {
		e.asked[topic] = turn
	}
	return e
}

func (e *errand) settle(turn uint64) {
	if turn == e.open {
		e.open = 0
	}
}

// fetch goes round the peers that list a file, so a liar costs one turn.
func (r *Relay) fetch() {
	now := r.host.Now()
	var order [topics]ident.Party
	for topic := range topics {
		order[topic] = topic
	}
	// What nobody has been asked for goes before what may be on its way.
	slices.SortStableFunc(order[:], func(a, b ident.Party) int { return cmp.Compare(r.askAt[a], r.askAt[b]) })
	for _, topic := range order {
		if now < r.askAt[topic] {
			continue
		}
		p := r.next(func(p *peer) (uint64, bool) { return p.asked[topic], p.open == 0 && r.lacks(p, topic).Version != 0 })
		if p == nil {
			continue
		}
		r.turns++
		r.askAt[topic], p.owes[topic] = now+patience, true
		p.asked[topic], p.open, p.due = r.turns, r.turns, now+patience
		switch {
		case topic == manifests:
			r.tell(p, wire.Listing{WantedManifest: r.lacks(p, topic)})
		case topic > earlier:
			r.tell(p, wire.Listing{WantedEarlier: ident.PartySet(0).With(topic - earlier)})
		default:
			r.tell(p, wire.Listing{Wanted: ident.PartySet(0).With(topic)})
		}
	}
	if now < r.probeAt {
		return
	}
	if p := r.next(func(p *peer) (uint64, bool) { return max(p.probed, p.open), p.open != 0 && now >= p.due }); p != nil {
		r.turns++
		r.probeAt, p.probed = now+patience, r.turns
		r.tell(p, wire.Listing{Echo: p.open})
	}
}

// next returns the peer that may have a turn and whose last was longest ago, or nil.
func (r *Relay) next(turn func(*peer) (last uint64, may bool)) (chosen *peer) {
	var least uint64
	for _, p := range r.peers {
		if last, may := turn(p); may && (chosen == nil || last < least) {
			chosen, least = p, last
		}
	}
	return chosen
}

func (r *Relay) takeEcho(from ident.Peer, turn uint64) {
	if p := r.find(from); p != nil {
		p.settle(turn)
		r.fetch()
	}
}
