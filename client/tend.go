package client

import (
	"slices"
	"time"
)

// A client keeps connections to the first few coordinators that serve, however many it knows.
const (
	// A quiet client has one in use and one standing by. A busy one can lose three at once.
	quietLinks, busyLinks = 2, 4
	// busyRate is in calls a second. It ties the cluster's connections to its load.
	busyRate = 20
	// spareLinks is how many more it may hold to coordinators that do not serve.
	spareLinks = 2
	// A connection that has not served for giveUpAfter makes way for an untried one, for restFor.
	giveUpAfter, restFor = 2 * time.Second, 30 * time.Second
	// keepFor is how long a connection outlasts the need for it.
	keepFor = 5 * time.Second

	// An idle connection is pinged once for each callsPerPing calls, within these bounds.
	callsPerPing     = 30
	minPing, maxPing = 50 * time.Millisecond, 3 * time.Second
	maxLook          = deadAfter / 3
)

// tend opens, pings and closes connections until the client is closed.
func (c *Client) tend() {
	var rate, bytes float64 // a second, fading over about a second
	timer, then := time.NewTimer(0), time.Now()
	calm := then // when no call was last being retried
	defer timer.Stop()
	for {
		change := *c.change.Load()
		now := time.Now()
		fading := 1 + now.Sub(then).Seconds()
		rate, bytes, then = (rate+float64(c.calls.Swap(0)))/fading, (bytes+float64(c.bytes.Swap(0)))/fading, now
		target, ping := quietLinks, maxPing
		if c.busy.Store(rate >= busyRate); rate >= busyRate {
			target, ping = busyLinks, max(minPing, time.Duration(callsPerPing/rate*float64(time.Second)))
		}
		if !c.refused.inUse() {
			calm = now
		}
		c.choose(target, now, now.Sub(calm))
		for _, l := range c.links {
			h, _ := l.health()
			l.comeback.note(h, now)
		}
		timer.Reset(min(ping, maxLook))
		select {
		case <-change:
		case due := <-timer.C:
			noteStall(due, c.cfg.Failover)
			for _, l := range c.links {
				l.ping(ping - minPing)
				if c.cfg.ColdStandbys && l.signed.age() > keepFor {
					l.widen(c, 0)
				} else {
					l.widen(c, bytes)
				}
			}
		case <-c.closed.Done():
			return
		}
	}
}

// choose wants links in order of preference until enough of them serve, or may yet.
func (c *Client) choose(target int, now time.Time, retrying time.Duration) {
	// One hiccup must not make thousands of clients dial at once, which would cause the next.
	doubt := giveUpAfter
	if !stalledLately() && !slices.ContainsFunc(c.links, func(l *link) bool { return l.stop != nil && l.hopeful(now, retrying) }) {
		doubt = 0
	}
	hopeful, held := 0, 0
	var worst *link // of those held in vain, the one that has been so for longest
	for _, l := range c.links {
		l.lonely.Store(!c.ready())
		switch {
		case now.Before(l.restUntil):
		case hopeful < target && held < target+spareLinks:
			l.want(c, now)
			switch {
			case l.hopeful(now, retrying):
				hopeful, l.hopedAt = hopeful+1, now
			case l.state.Load().stream == nil:
				continue
			case now.Sub(l.hopedAt) < doubt:
				hopeful++
			case worst == nil || l.hopedAt.Before(worst.hopedAt):
				worst = l
			}
			held++
		case hopeful == 0 && worst != nil && now.Sub(worst.hopedAt) > giveUpAfter:
			worst.restUntil, worst = now.Add(restFor), nil
			c.changed()
			fallthrough
		default:
			if now.Sub(l.wantedAt) < keepFor {
				continue
			}
		}
		if l.wantedAt != now {
			l.release()
		}
	}
	if hopeful == 0 && held < target+spareLinks {
		for _, l := range c.links { // nothing else is left to try
			l.restUntil = time.Time{}
		}
	}
}
