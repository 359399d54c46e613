package party

import (
	"cmp"
	"errors"
	"fmt"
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
	// DrainWithin is the longest that Drain takes.
	DrainWithin = 28 * time.Second
	// FinishWithin is the longest that Finish waits for other parties.
	FinishWithin = 1500 * time.Millisecond
)

// Drain asks coordinators to go elsewhere. It calls done once they have, enough other parties are signing, none is still
// copying from this one, and the disk is up to date, or else with the reason why not. The party goes on serving whoever still needs it.
func (p *Party) Drain(done func(error)) {
	ended := false
	end := func(err error) {
		if !ended {
			ended = true
			done(err)
		}
	}
	p.host.After(DrainWithin, func() { end(p.undrained()) })
	var check func()
	check = func() {
		switch {
		case ended:
		case p.space.Failing() != "":
			end(errors.New(p.space.Failing()))
		case p.mustStay():
			p.host.After(presence.Period, check)
		default:
			p.leave(func() bool { return ended }, func(err error) {
				if err != nil || !p.mustStay() {
					end(err)
				}
				check()
			})
		}
	}
	p.withdraw()
	check()
}

// Leave is Drain for a party that will stop in any case. It waits for as long as requests need the party.
func (p *Party) Leave(done func()) {
	p.withdraw()
	p.leave(func() bool { return false }, func(error) { done() })
}

func (p *Party) withdraw() {
	p.draining = true
	p.book.Hurry()
	for _, l := range p.links.All() {
		p.links.Beat(l)
	}
}

// leave waits until the coordinators have gone elsewhere and the disk is up to date, unless it is abandoned.
func (p *Party) leave(abandoned func() bool, done func(error)) {
	giveUpAt := p.host.Now() + drainStragglers
	var check func()
	check = func() {
		switch early := p.host.Now() < giveUpAt; {
		case abandoned():
		case early && !p.reserve.Saved() || !p.spends.Idle(drainQuiet) && (early || !p.dispensable()):
			p.host.After(presence.Period, check)
		default:
			p.flush(func(error) { p.awaitRetries(p.host.Now(), abandoned, func() { p.flush(done) }) })
		}
	}
	p.host.After(drainQuiet, check)
}

func (p *Party) mustStay() bool { return p.needed() || p.awaited() || p.unsaved() != "" }

// needed reports whether the party signs, and the others could not without it.
func (p *Party) needed() bool { return p.notSigning() == "" && !p.dispensable() }

// awaited reports whether peers are copying from the party. One that cannot serve them everything cannot wait for them.
func (p *Party) awaited() bool {
	return p.copiers() != 0 && p.sharesRows() && p.results.Unreadable() == nil
}

// undrained says what holds a drain up.
func (p *Party) undrained() error {
	if p.needed() {
		return fmt.Errorf("fewer than %d other parties are ready and staying, so stopping this one would stop all signing", p.cluster.Threshold)
	}
	if p.awaited() {
		return fmt.Errorf("parties %v are still copying its signatures, some of which may be on no other disk", p.copiers())
	}
	return errors.New(cmp.Or(p.space.Hung(), p.unsaved(), "its work is not yet done and on its disk"))
}

// awaitRetries waits for requests that were left unfinished by a given time. Their ballots may have
// declared this seat and only t-1 others, and a retry could then propose nothing without it (rule 12).
func (p *Party) awaitRetries(by time.Duration, abandoned func() bool, done func()) {
	if !p.book.Unfinished(p.host.Now()-drainRetries, by) {
		done()
		return
	}
	if !abandoned() {
		p.host.After(presence.Period, func() { p.awaitRetries(by, abandoned, done) })
	}
}

// Finish is for a party that is about to stop, drained or not. It takes no more spends, and
// calls done once every signature that it helped to make is on its disk, or cannot be found in time.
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
		p.flush(func(err error) {
			if err != nil {
				p.host.Log().Error("party is stopping with records that its disk has not taken", "error", err)
			}
			done()
		})
	}
	check()
}

func (p *Party) flush(done func(error)) {
	p.journal.Flush(func(first error) { p.results.Flush(func(err error) { done(cmp.Or(first, err)) }) })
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
