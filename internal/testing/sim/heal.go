package sim

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

const (
	// recovery is how long healed parties have to sign with every key.
	recovery = 3 * time.Second
	// amongLiars is the same while some parties that are up go on lying.
	amongLiars = 30 * time.Second
	// mending is how long all n have to get witnesses for their reserves again.
	mending = 10 * time.Second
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
	start, left := w.now, 0
	for _, via := range w.coordinators() {
		for _, key := range w.confirmed {
			if w.owesKey(key) {
				left++
				w.insist(via, request{key: key}, func() { left-- })
			}
		}
	}
	if !w.runUntil(limit, func() bool { return left == 0 }) {
		w.fail(ErrStuck, "%d signatures are still owed %v after the faults ended", left, limit)
		w.describe()
	}
	w.recoveredIn = max(w.recoveredIn, w.now-start)
}

// owesKey reports whether a confirmed key is on the disk of some honest party that is up.
func (w *world) owesKey(key ident.Key) bool {
	i := slices.Index(w.confirmed, key)
	return slices.ContainsFunc(w.parties(), func(p *process) bool { return p.honest() && p.disk.keys>>i&1 == 1 })
}

// insist asks for a job's signature under new IDs until it gets one. A refusal takes
// most of a second, so it does not wait for them. A job with no message gets a new one each time.
func (w *world) insist(via *process, job request, done func()) {
	signed := false
	var try func()
	try = func() {
		if signed {
			return
		}
		w.after(250*ms, try)
		if r, ok := w.newRequest(via, job.key); ok {
			r.message = cmp.Or(job.message, r.message)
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
