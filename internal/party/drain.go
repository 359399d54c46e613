package party

import (
	"time"

	"keelway.example/oncesig/internal/peers/presence"
)

const (
	// drainQuiet is how long a draining party waits after its last spend.
	drainQuiet = 400 * time.Millisecond
	// drainStragglers is how long it serves the few requests that no other lane can.
	drainStragglers = 2 * time.Second
	// drainRetries is how long after a share it waits for the retry of a request that has no result.
	drainRetries = 10 * time.Second
	// FinishWithin is the longest that Finish waits for other parties.
	FinishWithin = 1500 * time.Millisecond
)

// Drain asks coordinators to go elsewhere, and calls done once they have and
// the disk is up to date. The party goes on serving whoever still needs it.
func (p *Party) Drain(done func()) {
	p.draining = true
	p.book.Hurry()
	for _, l := range p.links.All() {
		p.links.Beat(l)
	}
	giveUpAt := p.host.Now() + drainStragglers
	var check func()
	check = func() {
		early := p.host.Now() < giveUpAt
		if early && !p.reserve.Saved() || !p.spends.Idle(drainQuiet) && (early || !p.dispensable()) {
			p.host.After(presence.Period, check)
			return
		}
		p.flush(func() { p.awaitRetries(p.host.Now(), func() { p.flush(done) }) })
	}
	p.host.After(drainQuiet, check)
}

// awaitRetries waits for requests that were left unfinished by a given time. A takeover
// that could not ask this member would find their last attempts in doubt (rule 13).
func (p *Party) awaitRetries(by time.Duration, done func()) {
	if !p.book.Unfinished(p.host.Now()-drainRetries, by) {
		done()
		return
	}
	p.host.After(presence.Period, func() { p.awaitRetries(by, done) })
}

// Finish is for a party that is about to stop, drained or not. It takes no more spends, and
// calls done once every signature that it helped to make is on its disk, or cannot be rebuilt in time.
func (p *Party) Finish(done func()) {
	p.draining, p.finishing = true, true
	p.book.Hurry()
	giveUpAt := p.host.Now() + FinishWithin
	var check func()
	check = func() {
		if p.host.Now() < giveUpAt && (!p.spends.Idle(0) || !p.book.Tidy()) {
			p.host.After(presence.Period/4, check)
			return
		}
		p.spends.Abandon()
		p.flush(done)
	}
	check()
}

func (p *Party) flush(done func()) {
	p.journal.Flush(func() { p.results.Flush(func(error) { done() }) })
}

// dispensable reports whether enough other parties are serving, and mean to stay.
func (p *Party) dispensable() bool {
	staying := 0
	for other := range p.cluster.Everyone().All() {
		if l := p.links.Best(other); l != nil && l.Beat.Ready && !l.Beat.Leaving {
			staying++
		}
	}
	return staying >= p.cluster.Threshold
}
