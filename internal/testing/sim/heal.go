package sim

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	// recovery is how long healed parties have to sign with every key.
	recovery = 3 * time.Second
	// amongLiars is the same while some parties that are up go on lying.
	amongLiars = 30 * time.Second
	// mending is how long all n have to get witnesses for their reserves again.
	mending = 10 * time.Second
	// lastWord is how long any t have to end every call about an ID (rule 31).
	lastWord = 35 * time.Second
)

// heal ends every fault, and leaves one run of each given party and none of the
// others. It restarts as little as it can, since a restart would hide a process
// that is stuck. Liars among the parties go on lying.
func (w *world) heal(up ident.PartySet) {
	w.say("heal %v", up)
	w.weather, w.cuts, w.filter, w.triggers = weather{}, nil, nil, nil
	w.unite()
	w.attackers.cheat = 0
	cloned := w.referee.Threat.Broken &^ w.attackers.liars
	for _, p := range w.processes {
		p.hurry()
		p.clock.set(w.now, 1, 0)
	}
	for _, p := range w.all(func(p *process) bool { return p.cheat != nil || p.clock.setBack || cloned.Has(p.peer.Party) }) {
		w.kill(p)
	}
	for party := range w.cluster.Everyone().All() {
		w.healParty(party, up.Has(party))
	}
	if len(w.coordinators()) == 0 {
		w.startCoordinator(1)
	}
	for _, p := range slices.Clone(w.processes) {
		p.resume()
	}
	for _, p := range w.parties() {
		p.step(func(p *process) { p.disk.mend() })
	}
	w.reconnect()
}

func (w *world) healParty(party ident.Party, up bool) {
	runs := w.runsOf(party)
	if up && len(runs) == 0 {
		w.disks[party].mend()
		w.startParty(party, w.disks[party])
		return
	}
	for i, kept := 0, w.rand.IntN(max(len(runs), 1)); i < len(runs); i++ {
		if !up || i != kept {
			w.kill(runs[i])
		}
	}
}

// demandProgress requires every coordinator to sign in time with every
// confirmed key that is on the disk of some honest party that is up.
func (w *world) demandProgress(limit time.Duration) {
	var owed keySet
	for _, p := range w.parties() {
		if p.honest() {
			owed |= p.disk.keys
		}
	}
	start, left := w.now, 0
	for _, via := range w.coordinators() {
		for i, key := range w.confirmed {
			if owed>>i&1 == 1 {
				left++
				w.insist(via, key, func() { left-- })
			}
		}
	}
	if !w.runUntil(limit, func() bool { return left == 0 }) {
		w.fail(ErrStuck, "%d signatures are still owed %v after the faults ended", left, limit)
		w.describe()
	}
	w.recoveredIn = max(w.recoveredIn, w.now-start)
}

// insist asks for a signature under new IDs until it gets one. A refusal takes
// most of a second, so it does not wait for them.
func (w *world) insist(via *process, key ident.Key, done func()) {
	signed := false
	var try func()
	try = func() {
		if signed {
			return
		}
		w.after(250*ms, try)
		if r, ok := w.newRequest(via, key); ok {
			w.submit(via, r)[0].then = func(c *call) {
				if c.signed() && !signed {
					signed = true
					done()
				}
			}
		}
	}
	try()
}

// demandFinalAnswers requires every ID that was last told to retry, or never
// answered, to get a signature or a refusal that its caller can act on. A name
// that a dishonest coordinator has been sent may stay blocked.
func (w *world) demandFinalAnswers() {
	if threat := w.referee.Threat; threat.Dishonest || threat.Broken != 0 {
		return
	}
	w.finalAnswers(slices.DeleteFunc(slices.Clone(w.requests), func(r request) bool { return w.settled[r] }), mending)
}

// demandEnds requires each kind of call about some of the IDs to get a final answer from the parties that are up.
func (w *world) demandEnds() {
	if threat := w.referee.Threat; threat.Dishonest || threat.Broken != 0 {
		return
	}
	var sample []request
	for range min(len(w.requests), 8) {
		sample = append(sample, pick(w, w.requests...))
	}
	for _, op := range []service.Op{service.Lookup, service.Match, pick(w, service.Sign, service.Cancel), service.Cancel, service.Sign} {
		var calls []request
		for _, r := range sample {
			if r.op = op; !slices.Contains(calls, r) {
				calls = append(calls, r)
			}
		}
		w.finalAnswers(calls, lastWord)
	}
}

// demandSignatures requires every signature that a program was given to be given again, unless every
// disk that held it was put back (rule 30).
func (w *world) demandSignatures() {
	threat := w.referee.Threat
	if threat.Broken != 0 {
		return
	}
	var requests []request
	for _, c := range w.given {
		if (threat.Tampered.Len() > 1 || !c.via.honest()) && !w.referee.Held(c.ID) {
			continue
		}
		if r := (request{id: c.ID, key: c.Key, path: c.Path, message: string(c.Message)}); !slices.Contains(requests, r) {
			requests = append(requests, r)
		}
	}
	last := w.finalAnswers(requests, mending)
	for _, r := range requests {
		if w.mark(SignatureKept); !last[r].signed() {
			w.fail(ErrLost, "%q: %v", r.id.Name, last[r].Refusal)
		}
	}
}

// finalAnswers sends each request until it is told something other than to retry.
func (w *world) finalAnswers(requests []request, limit time.Duration) map[request]*call {
	last := map[request]*call{}
	var try func(request)
	try = func(r request) {
		c := w.submit(pick(w, w.coordinators()...), r)[0]
		last[r], c.then = c, func(*call) {
			if !c.final() {
				w.after(100*ms, func() { try(r) })
			}
		}
		if c.answered { // within submit
			c.then(c)
		}
	}
	open := slices.Clone(requests)
	for _, r := range open {
		try(r)
	}
	if !w.runUntil(limit, func() bool {
		open = slices.DeleteFunc(open, func(r request) bool { return last[r].final() })
		return len(open) == 0
	}) && !w.failed() {
		w.runUntil(time.Second, func() bool { return last[open[0]].answered })
		w.fail(ErrStuck, "%q has no final answer: %v", open[0].id.Name, last[open[0]].Refusal)
	}
	return last
}

// demandReserves requires every party's reserve to have all its witnesses.
func (w *world) demandReserves() {
	waiting := w.parties()
	if !w.runUntil(mending, func() bool {
		waiting = slices.DeleteFunc(waiting, func(p *process) bool { return p.party.Status().Reserve.Whole })
		return len(waiting) == 0
	}) {
		w.fail(ErrStuck, "the reserves of %v still lack witnesses", waiting)
		w.describe()
	}
}

// describe narrates every process's account of itself.
func (w *world) describe() {
	for _, p := range w.processes {
		if p.party != nil {
			w.say("%v: %+v", p, p.party.Status())
		} else {
			w.say("%v: %+v", p, p.coordinator.Local())
		}
	}
}
