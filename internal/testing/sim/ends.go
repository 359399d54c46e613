package sim

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/sim/referee"
)

// lastWord is how long any t parties have to give a call about an ID all that they can (rule 31).
const lastWord = 10 * time.Second

// demandEnds requires of the parties that are up all that the referee says each call is owed.
// A name that a dishonest coordinator has been sent may stay blocked.
func (w *world) demandEnds() {
	if threat := w.referee.Threat; threat.Dishonest || threat.Broken != 0 {
		return
	}
	w.giveUpLostKeys()
	var sample []request
	for range min(len(w.requests), 8) {
		if r := pick(w, w.requests...); !slices.Contains(sample, r) {
			sample = append(sample, r)
		}
	}
	w.demandAnswers(service.Lookup, sample)
	w.demandAnswers(service.Match, sample)
	w.demandAnswers(service.Cancel, sample[:len(sample)/2])

	// These are the IDs that were last told to retry, or never answered.
	open := slices.DeleteFunc(slices.Clone(w.requests), func(r request) bool { return w.settled[r] || slices.Contains(sample, r) })
	for _, c := range w.demandAnswers(service.Sign, open) {
		w.markIf(c.signed(), SignedLate)
	}
	w.demandJobs(append(sample, open[:min(len(open), 8)]...))
}

// giveUpLostKeys does as the runbook says, if every party is up and has lost keys. There is no backup to restore, so the coordinators' notes go.
func (w *world) giveUpLostKeys() {
	if down, lacking := w.lackKeys(); lacking && down == 0 && slices.ContainsFunc(w.confirmed, func(key ident.Key) bool { return !w.owesKey(key) }) {
		for _, c := range w.coordinators() {
			w.restart(c)
		}
		w.run(time.Second)
	}
}

// lackKeys reports whether all the parties that are up lack some confirmed key, and which are down.
func (w *world) lackKeys() (down ident.PartySet, lacking bool) {
	down = w.cluster.Everyone()
	for _, p := range w.parties() {
		if p.party.Status().Keys >= len(w.confirmed) {
			return 0, false
		}
		down &^= ident.PartySet(0).With(p.peer.Party)
	}
	return down, true
}

// demandJobs requires each request's job to end as the manual says that it can: a caller that stops
// waiting cancels its ID, and unless that gives a signature, signs the same message under a new one.
func (w *world) demandJobs(jobs []request) {
	for _, op := range []service.Op{service.Sign, service.Cancel} {
		calls := w.demandAnswers(op, jobs)
		jobs = nil
		for _, c := range calls {
			if c.Refusal != nil && c.Refusal.Code != service.Conflict && c.Refusal.Code != service.UnknownKey {
				jobs = append(jobs, c.request)
			}
		}
	}
	left := 0
	for _, job := range jobs {
		if w.owesKey(job.key) {
			left++
			w.mark(JobMoved)
			w.insist(pick(w, w.coordinators()...), job, func() { left-- })
		}
	}
	if !w.runUntil(recovery, func() bool { return left == 0 }) {
		w.fail(ErrStuck, "%d jobs have no signature under their new IDs", left)
	}
}

// demandAnswers makes a call about each request until it has what it is owed, and returns the last calls.
func (w *world) demandAnswers(op service.Op, requests []request) []*call {
	requests = slices.Clone(requests)
	for i := range requests {
		requests[i].op = op
	}
	last := w.repeat(requests, lastWord, func(c *call) bool {
		switch debt := w.referee.Owed(&c.Call, w.calm()); {
		case debt == referee.Signature && w.owesKey(c.request.key):
			return c.signed()
		case debt == referee.FinalAnswer:
			return c.final() || w.awaitsKey(c)
		}
		return c.final() || c.inDoubt()
	})
	var calls []*call
	for _, r := range requests {
		calls = append(calls, last[r])
	}
	return calls
}

// awaitsKey reports whether a call is in doubt because only absent parties may have the key that it brings.
// The others cannot tell whether its client may use that key, so they do not look at their seats (rules 16 and 31).
func (w *world) awaitsKey(c *call) bool {
	if c.Op == service.Lookup || !c.inDoubt() || w.owesKey(c.request.key) {
		return false
	}
	down, lacking := w.lackKeys()
	return lacking && down != 0 && c.Refusal.Unheard == down
}

// calm describes the cluster once it has been healed.
func (w *world) calm() (calm referee.Calm) {
	for _, p := range w.parties() {
		calm.Up = append(calm.Up, p.peer)
		if max(p.now, p.clock.highest) > w.tuning.StampLife {
			calm.Aged = calm.Aged.With(p.peer.Party)
		}
	}
	for _, c := range w.coordinators() {
		calm.Coordinators = append(calm.Coordinators, c.peer)
	}
	return calm
}

// finalAnswers sends each request until it is told something other than to retry.
func (w *world) finalAnswers(requests []request, limit time.Duration) map[request]*call {
	return w.repeat(requests, limit, (*call).final)
}

// repeat sends each request, through any coordinator, until its answer will do. It returns the last calls.
func (w *world) repeat(requests []request, limit time.Duration, enough func(*call) bool) map[request]*call {
	last := map[request]*call{}
	done := map[request]bool{}
	var try func(request)
	try = func(r request) {
		c := w.submit(pick(w, w.coordinators()...), r)[0]
		last[r] = c
		c.then = func(*call) {
			done[r] = enough(c)
			if !done[r] {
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
		open = slices.DeleteFunc(open, func(r request) bool { return done[r] })
		return len(open) == 0
	}) && !w.failed() {
		w.runUntil(time.Second, func() bool { return last[open[0]].answered })
		w.fail(ErrStuck, "%q is owed more than %v", open[0].id.Name, last[open[0]].Refusal)
	}
	return last
}
