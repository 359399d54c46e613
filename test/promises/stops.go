package main

import (
	"syscall"
	"time"
)

// stopDeck stops nodes as planned, freezes them, and leaves them alive but slow. It harms no disk,
// so next to nothing in it may lose a signature.
func (h *host) stopDeck() []card {
	machines := func(order []node) []node { return append(order[:3:3], coordinator(int(order[0]))) }
	freeze := func(nodes ...node) {
		h.rush()
		h.frozen(nodes, func() { h.sleep(3*time.Second, hold) })
		time.Sleep(asking)
	}
	return []card{
		{"stop-each-coordinator", func([]node) {
			for _, n := range allCoordinators() {
				h.restart(n)
				time.Sleep(time.Second)
			}
		}},
		{"stop-coordinators", func([]node) { h.restart(allCoordinators()...) }},
		{"stop-parties", func(order []node) { h.restart(order...) }},
		{"stop-machines", func(order []node) { h.restart(machines(order)...) }},
		{"stop-everything", func([]node) { h.restart(allNodes()...) }},
		{"freeze-coordinator", func(order []node) { freeze(coordinator(int(order[0]))) }},
		{"freeze-machines", func(order []node) { freeze(machines(order)...) }},
		{"crash-coordinators", func([]node) {
			h.rush()
			h.crash(allCoordinators(), allParties())
			time.Sleep(asking)
		}},
		{"limp-machine", func(order []node) { h.limp(order[0], coordinator(int(order[0]))) }},
		{"limp-machines", func(order []node) { h.limp(machines(order)...) }},
	}
}

// rush keeps every coordinator busy for a moment, and returns in the middle of that. A fault that strikes then
// finds many signatures that have been returned and are not yet stored.
func (h *host) rush() {
	const half = 300 * time.Millisecond
	end := time.Now().Add(2 * half)
	for i := range 4 * coordinators {
		j := h.errand()
		j.jobs.Go(func() {
			c := j.withKey(j.fresh().Key)
			for c.Via, c.Due = coordinator(i), 0; time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				j.number++
				j.batch(c, 25)
			}
		})
	}
	time.Sleep(half)
}

// restart stops the nodes by SIGTERM at one moment, and starts them again.
func (h *host) restart(nodes ...node) {
	h.rush()
	h.stop(syscall.SIGTERM, nodes...)
	h.start(nodes...)
}

// limp lets the nodes run for 30 ms in every 180, which is too little to sign in time and too much to be taken for dead.
func (h *host) limp(nodes ...node) {
	from := h.rec.now()
	for h.rec.now() < from+2*hold {
		send(h.processes(nodes), syscall.SIGSTOP)
		time.Sleep(slowLink)
		send(h.processes(nodes), syscall.SIGCONT)
		time.Sleep(30 * time.Millisecond)
	}
	for _, n := range nodes {
		h.note(fault{Kind: limping, Node: n, Time: span{from, h.rec.now()}})
	}
}
