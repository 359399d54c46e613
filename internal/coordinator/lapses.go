package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
)

// A request that runs out of time may leave an attempt unfinished. Once a member of
// that attempt is gone, no takeover can show it to be dead. Its own ballot can still
// abandon it (rule 12), so the ballot is kept for the caller's next try.
const (
	maxLapses = 1 << 14
	// maxLapsesOfID keeps the search short. The oldest are the ones that hold seats.
	maxLapsesOfID = 4
)

// lapse is the ballot of a request that was refused after it had made an attempt.
type lapse struct {
	call    service.Call // without its message or caller
	at      time.Duration
	ballot  ballot.Ballot
	allowed ident.PartySet
	tried   ident.PartySet
	ended   bool
}

// end reports whether the ballot was still to be had. It goes to the refused
// request's late signature or to a further attempt, and never to both (rule 12).
func (l *lapse) end() bool {
	open := !l.ended
	l.ended = true
	return open
}

type lapses struct {
	byID map[ident.RequestID][]*lapse
	list []*lapse // oldest first
}

func newLapses() lapses { return lapses{byID: map[ident.RequestID][]*lapse{}} }

// keep notes the ballot of a request that has just been refused.
func (ls *lapses) keep(r *request, now time.Duration) {
	id := r.call.ID
	if r.ballot.Attempt == 0 || len(ls.byID[id]) >= maxLapsesOfID {
		return
	}
	r.lapse = &lapse{call: *r.call, at: now, ballot: r.ballot, allowed: r.allowed, tried: r.tried}
	r.lapse.call.Message, r.lapse.call.Caller = nil, nil
	ls.byID[id], ls.list = append(ls.byID[id], r.lapse), append(ls.list, r.lapse)
	ls.trim(now)
}

func (ls *lapses) trim(now time.Duration) {
	for len(ls.list) > maxLapses || len(ls.list) > 0 && now-ls.list[0].at > timing.Lapse {
		ls.drop(ls.list[0])
		ls.list[0], ls.list = nil, ls.list[1:]
	}
}

func (ls *lapses) drop(l *lapse) {
	id := l.call.ID
	if ls.byID[id] = slices.DeleteFunc(ls.byID[id], func(o *lapse) bool { return o == l }); len(ls.byID[id]) == 0 {
		delete(ls.byID, id)
	}
}

// resume hedges under the ballot of an earlier try, if a takeover would find that one in
// doubt. Otherwise a takeover is better: it can rebuild a signature that came too late.
func (c *Coordinator) resume(r *request) bool {
	if r.takeovers > 0 {
		return false // the earlier ballots have lost their seats
	}
	for _, l := range c.lapses.byID[r.call.ID] {
		if same(&l.call, r.call) && !c.punctualSeats(r.stamp).Covers(l.tried) && l.end() {
			c.lapses.drop(l)
			r.ballot, r.allowed, r.tried = l.ballot, l.allowed, l.tried
			c.again(r)
			return true
		}
	}
	return false
}

// punctualSeats is the stamp's seats that can be expected to answer a takeover.
func (c *Coordinator) punctualSeats(s *stamp) ident.PartySet {
	_, seats := c.seatsOf(s)
	for i, seat := range s.panel.Seats {
		if seats.Has(seat.Party) && c.picker.Silent(c.links.Find(s.panel.Peer(i)).Lag(c.host.Now())) {
			seats = seats.Without(seat.Party)
		}
	}
	return seats
}
