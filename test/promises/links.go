package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// slowLink is a delay each way over which no request can finish in time, though a handshake can.
const slowLink = 150 * time.Millisecond

// way is one direction of a link.
type way struct{ from, to node }

// outward lists the ways from some nodes to others. Coordinators have no links among themselves.
func outward(from, to []node) (ways []way) {
	for _, a := range from {
		for _, b := range to {
			if a != b && (a.isParty() || b.isParty()) {
				ways = append(ways, way{a, b})
			}
		}
	}
	return ways
}

func between(a, b []node) []way { return append(outward(a, b), outward(b, a)...) }

// networkDeck cuts, delays and resets the links between nodes. Clients still reach every coordinator.
func (h *host) networkDeck() []card {
	var deck []card
	add := func(name string, delay time.Duration, choose func(order []node) []way) {
		deck = append(deck, card{name, func(order []node) {
			h.hindered(choose(order), delay, func() { time.Sleep(hold) })
		}})
	}
	for _, count := range []int{1, 3, 4} {
		add(fmt.Sprint("isolate-", count), never, func(order []node) []way { return between(order[:count], allNodes()) })
	}
	add("mute-3", never, func(order []node) []way { return outward(order[:3], allNodes()) })
	add("deafen-3", never, func(order []node) []way { return outward(allNodes(), order[:3]) })
	add("slow-3", slowLink, func(order []node) []way { return between(order[:3], allNodes()) })
	add("split-parties", never, func(order []node) []way { return between(order[:3], order[3:]) })
	add("split-sites", never, func(order []node) []way {
		c := int(order[0])
		return between(append(order[:3:3], coordinator(c)), slices.Concat(order[3:], []node{coordinator(c + 1), coordinator(c + 2)}))
	})
	add("one-lane", never, func(order []node) (ways []way) {
		// Each of three parties keeps two of the other four, so every party still hears some.
		for i, n := range order[:3] {
			ways = append(ways, between([]node{n}, slices.Concat(order[:3], order[3+i:5+i]))...)
		}
		return ways
	})
	add("blinker-coordinators", never, func(order []node) (ways []way) {
		for i, c := range allCoordinators() {
			ways = append(ways, between([]node{c}, order[2*i:2*i+3])...)
		}
		return ways
	})
	return append(deck,
		card{"reset-links", func([]node) { h.hindered(between(allParties(), allNodes()), never, h.network.reset) }},
		card{"restore-3-apart", h.restoreApart}, card{"block-udp", h.blockUDP},
	)
}

// blockUDP leaves the links only TCP. Service is owed again after the usual time for recovery.
func (h *host) blockUDP([]node) {
	h.network.tcpOnly.Store(true)
	defer h.network.tcpOnly.Store(false)
	from := h.rec.now()
	for _, w := range outward(allNodes(), allParties()) {
		h.note(fault{Kind: slowed, Node: max(w.from, w.to), Peer: min(w.from, w.to), Time: span{from, from}})
	}
	time.Sleep(hold)
}

// hindered runs during while the ways have a delay.
func (h *host) hindered(ways []way, delay time.Duration, during func()) {
	from, kind := h.rec.now(), severed
	if delay != never {
		kind = slowed
	}
	for _, w := range ways {
		h.network.delays[w.from][w.to].Store(int64(delay))
	}
	during()
	links := map[fault]bool{}
	for _, w := range ways {
		h.network.delays[w.from][w.to].Store(0)
		links[fault{Kind: kind, Node: max(w.from, w.to), Peer: min(w.from, w.to)}] = true
	}
	for f := range links {
		f.Time = span{from, h.rec.now()}
		h.note(f)
	}
}

// restoreApart starts three parties on old disks, where they hear the coordinators and one another but no other peer.
func (h *host) restoreApart(order []node) {
	victims, others := order[:3], order[3:]
	from := h.rec.now()
	old := h.snapshot(victims)
	h.frozen(others[:3], func() { time.Sleep(1200 * time.Millisecond) })
	h.hindered(between(victims, others), never, func() {
		h.loseDisks(victims, from, old, nil)
		time.Sleep(hold)
		for _, n := range victims {
			var l loner
			if json.Unmarshal(h.process(n).page("/status"), &l) == nil {
				h.rec.edit(func(r *record) { r.Loners = append(r.Loners, l) })
			}
		}
	})
}
