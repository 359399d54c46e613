package copying

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// pollPeriod is the time between later passes.
	pollPeriod = 15 * time.Second
	// A question is sent again after patience, which doubles until an answer comes in good time.
	leastPatience, mostPatience = time.Second, 16 * time.Second
	// longestTurn is how long one pull keeps a stamp that another is waiting for.
	longestTurn = 10 * time.Second
)

// pull is the copying from one peer. It has one question out at a time.
type pull struct {
	*Copier
	party     ident.Party
	peer      ident.Peer // zero until one has answered
	reachable bool
	roundTrip time.Duration

	after    uint64             // how far the peer's list has been read
	ended    bool               // todo is the last of a pass
	listAt   time.Duration      // when to ask for more of the list
	weighing *wire.StampList    // waits for what the party has of its stamps
	todo     []wire.ListedStamp // from one StampList, and from seated
	seated   []wire.ListedStamp // put off until the party's own seat has closed

	fetch  *fetch // under way, and then no other pull has its stamp
	paused *fetch // has given way to another pull, and is the next to go on

	question        wire.Message // that has had no answer
	ticket          wire.Ticket
	askedAt, sentAt time.Duration
	patience        time.Duration
	most            int // rows to ask for

	answers, received int // to fetches, and the rows in them
}

// restart begins again with an incarnation, whose list and positions are its own.
func (p *pull) restart(peer ident.Peer) {
	if p.fetch != nil {
		p.fetch.stop()
	}
	*p = pull{Copier: p.Copier, party: p.party, peer: peer, patience: leastPatience, most: leastRows}
}

func (p *pull) tick() {
	peer, roundTrip, ok := p.Reach(p.party)
	ok = ok && p.Trusts(peer)
	if ok && peer != p.peer {
		p.restart(peer)
	}
	back := ok && !p.reachable
	p.reachable = ok
	p.roundTrip = roundTrip
	if ok && p.question != nil && (back || p.overdue()) {
		p.patience = min(2*p.patience, mostPatience)
		p.sentAt = p.Host.Now()
		p.Host.Send(p.peer, p.question)
	}
	p.advance()
}

func (p *pull) overdue() bool { return p.Host.Now()-p.sentAt > p.patience+p.roundTrip }

// ask sends a question, into which it puts a new ticket.
func (p *pull) ask(question wire.Message, ticket *wire.Ticket) {
	p.ticket = host.NewTicket(p.Host) | 1 // a Copy without one was not asked for
	*ticket = p.ticket
	p.question = question
	p.askedAt = p.Host.Now()
	p.sentAt = p.askedAt
	p.Host.Send(p.peer, question)
}

// took is how much longer than a round trip the answer that has just come has taken.
func (p *pull) took() time.Duration {
	took := p.Host.Now() - p.askedAt - p.roundTrip
	if took < leastPatience/2 {
		p.patience = leastPatience
	}
	return took
}

// advance starts whatever comes next, unless something is under way.
func (p *pull) advance() {
	if !p.reachable || p.question != nil || p.weighing != nil || p.fetch != nil || !p.Store.Counted() || p.Host.Now() < p.listAt {
		return
	}
	if f := p.paused; f != nil {
		if p.claim(f.stamp, true) {
			p.paused = nil
			f.resume()
		}
		return
	}
	for _, force := range []bool{false, true} {
		if p.startFetch(force) {
			return
		}
	}
	if len(p.todo) > 0 {
		return
	}
	if p.ended {
		if p.uncopied.Has(p.party) && p.received > 0 {
			p.Host.Log().Info("has every signature that a peer has", "party", p.party, "answers", p.answers, "compared", p.received)
		}
		p.uncopied = p.uncopied.Without(p.party)
		p.ended = false
		p.listAt = p.Host.Now() + pollPeriod
		return
	}
	m := &wire.ListStamps{After: p.after, All: p.uncopied.Has(p.party)}
	p.ask(m, &m.Ticket)
}

func (p *pull) listed(m *wire.StampList) {
	p.took()
	todo := slices.Concat(p.seated, m.Stamps)
	stamps := make([]ident.PanelID, len(todo))
	for i := range todo {
		stamps[i] = todo[i].Stamp
	}
	p.weighing = m
	p.recall(stamps, func() {
		if p.weighing == m {
			p.weigh(m, todo)
		}
	}, func() {
		if p.weighing == m {
			p.weighing = nil
			p.listAt = p.Host.Now() + retryPause
		}
	})
}

// weigh keeps those stamps of a list that differ from the party's own, while the store has those in memory.
func (p *pull) weigh(m *wire.StampList, todo []wire.ListedStamp) {
	p.weighing = nil
	p.after = m.Next
	p.ended = !m.More
	p.seated = nil
	p.todo = slices.DeleteFunc(todo, func(listed wire.ListedStamp) bool { return !p.needs(listed) })
	if m.More { // or a list without end would be read without a pause
		p.listAt = p.Host.Now() + leastTime
	}
	p.advance()
}

// startFetch passes over the stamps that need nothing, and begins to fetch the first other one that it can claim.
func (p *pull) startFetch(force bool) (started bool) {
	for i := 0; i < len(p.todo); {
		listed := p.todo[i]
		needed := p.needs(listed)
		if needed && !p.claim(listed.Stamp, force) {
			i++
			continue
		}
		p.todo[i] = p.todo[0]
		p.todo = p.todo[1:]
		if needed {
			(&fetch{pull: p, stamp: listed.Stamp, vouched: listed.Vouched}).resume()
			return true
		}
	}
	return false
}

// needs reports whether a stamp is to be fetched now. A seat has had its stamp's rows all along,
// and would never have quite the same as a peer while they keep coming. Either way, the store gets the peer's word.
func (p *pull) needs(listed wire.ListedStamp) bool {
	p.Store.Vouch(listed.Stamp, p.party, listed.Vouched, p.Threshold)
	switch {
	case !p.Store.Wants(listed.Age):
		return false
	case p.Store.Receiving(listed.Stamp):
		p.seated = slices.DeleteFunc(p.seated, func(o wire.ListedStamp) bool { return o.Stamp == listed.Stamp })
		p.seated = append(p.seated, listed)
		return false
	}
	return p.Store.Describe(p.party, listed.Stamp).Summary != listed.Summary || p.Store.Outlasts(listed.Stamp, listed.Age)
}

// vouchFor gives the store the peer's word on a stamp that is yet to be fetched, so that its first copies need not wait for that.
func (p *pull) vouchFor(stamp ident.PanelID) {
	if i := slices.IndexFunc(p.todo, func(listed wire.ListedStamp) bool { return listed.Stamp == stamp }); i >= 0 {
		p.Store.Vouch(stamp, p.party, p.todo[i].Vouched, p.Threshold)
	}
}

// claim reports whether no other pull is fetching a stamp, for two would each store the same rows.
// With force, one whose peer is late or has had a long turn gives way.
func (p *pull) claim(stamp ident.PanelID, force bool) bool {
	i := slices.IndexFunc(p.pulls, func(o *pull) bool { return o.fetch != nil && o.fetch.stamp == stamp })
	if i < 0 {
		return true
	}
	holder := p.pulls[i]
	now := p.Host.Now()
	late := !holder.reachable || now-holder.askedAt > holder.patience/2+holder.roundTrip
	if force && now-holder.fetch.since >= longestTurn {
		holder.fetch.overstayed = true
	}
	if !force || holder.question == nil || !late && !holder.fetch.overstayed {
		return false
	}
	holder.fetch.giveWay()
	return true
}
