package coordinator

import (
	"math"
	"slices"
	"sort"
	"time"

	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// far is the price of a lane that is to be used only if there is no other.
	far = time.Second
	// lagSlack is the lateness of a beat that is put down to scheduling.
	lagSlack = 15 * time.Millisecond
	// Past alarmingLag silence is dear, and past damningLag it outweighs any grudge:
	// an old failure may have been mended, and this one is going on.
	alarmingLag, damningLag = 45 * time.Millisecond, 70 * time.Millisecond
	damningPrice            = time.Hour
	// Among lanes within sameCost of the cheapest, every coordinator picks the
	// same one, so that their batches share fsyncs and receipts.
	sameCost = 8 * time.Millisecond
	// spreadRate is the load, in requests a second, from which they pick different ones.
	spreadRate = 8000
	// The lane in use counts as cheaper by a tenth and by stickiness.
	stickiness = 4 * time.Millisecond
	// Under overload, whichever lane is in use looks slow, and each move leases
	// megabytes of commitments that are then burned.
	overloadStickiness = 60 * time.Millisecond
	// leaseNumbers is more blocks than one lane is ever leased.
	leaseNumbers = 1 << 36
)

// lane is this coordinator's view of a panel of signers.
type lane struct {
	id      ident.PanelID
	parties ident.PartySet
	members []*member
	heldBy  *stamp // the last stamp found to seat all the members
	offset  int    // next pair in every member's first block

	network  time.Duration // time for one batch, from round trips alone
	expected time.Duration // the same with the members' reported delays
	unheard  time.Duration // the longest lag of one member at another
	severed  bool          // one member has given up hearing another
	grudge   presence.Fading
	failures int
	failedAt time.Duration
	usedAt   time.Duration
}

// member is one seat of a lane.
type member struct {
	peer ident.Peer
	link *presence.Link // nil unless the party lists the lane
	supply
}

type lanes struct {
	byID     map[ident.PanelID]*lane
	list     []*lane // by rising set of parties
	versions map[ident.Peer]uint64
	spread   bool
	// firstLease is the number of the first block leased in the newest lane.
	firstLease uint64
	stockAt    time.Duration // when stockFor may next act
	// grudges is the time added to every lane of a party that has let requests down.
	grudges [ident.MaxParties + 1]presence.Fading
}

func newLanes() lanes {
	ls := lanes{byID: map[ident.PanelID]*lane{}, versions: map[ident.Peer]uint64{}}
	for p := range ls.grudges {
		ls.grudges[p].HalfLife = 3 * time.Second
	}
	return ls
}

func (l *lane) member(peer ident.Peer) int {
	return slices.IndexFunc(l.members, func(m *member) bool { return m.peer == peer })
}

func (c *Coordinator) takeLanes(link *presence.Link, m *wire.Lanes) {
	ls := &c.lanes
	if m.Version <= ls.versions[link.Peer] {
		return
	}
	ls.versions[link.Peer] = m.Version
	c.links.Beat(link) // or the party would go on sending the list
	listed := map[*lane]bool{}
	for i := range m.Panels {
		if panel := &m.Panels[i]; panel.Kind == ident.KindLane && panel.Valid(c.cluster) && panel.Index(link.Peer) >= 0 {
			listed[c.laneOf(panel)] = true
		}
	}
	c.relist(link.Peer, link, listed)
	c.review()
}

func (c *Coordinator) laneOf(panel *ident.Panel) *lane {
	id := panel.ID()
	l := c.lanes.byID[id]
	if l == nil {
		l = &lane{id: id, parties: panel.Parties(), grudge: presence.Fading{HalfLife: 5 * time.Second}}
		// A party that did not see the link break still has the old lease, if this
		// lane was known before. Higher numbers end that one and start another.
		c.lanes.firstLease += leaseNumbers
		first := c.lanes.firstLease
		for i := range panel.Seats {
			l.members = append(l.members, &member{peer: panel.Peer(i), supply: supply{next: first, done: first, want: first}})
		}
		at := sort.Search(len(c.lanes.list), func(i int) bool { return c.lanes.list[i].parties > l.parties })
		c.lanes.byID[id], c.lanes.list = l, slices.Insert(c.lanes.list, at, l)
	}
	return l
}

// forgetMember drops what a party said, since it burns a lost link's leases.
func (c *Coordinator) forgetMember(peer ident.Peer) {
	delete(c.lanes.versions, peer)
	c.relist(peer, nil, nil)
}

// relist records which lanes a party sits in, and forgets those that nobody lists.
func (c *Coordinator) relist(peer ident.Peer, link *presence.Link, listed map[*lane]bool) {
	c.lanes.list = slices.DeleteFunc(c.lanes.list, func(l *lane) bool {
		if i := l.member(peer); listed[l] {
			l.members[i].link = link
		} else if i >= 0 {
			l.members[i].link = nil
			l.members[i].drop()
		}
		gone := !slices.ContainsFunc(l.members, func(m *member) bool { return m.link != nil })
		if gone {
			delete(c.lanes.byID, l.id)
		}
		return gone
	})
}

// formed reports whether every member lists the lane and answers.
func (l *lane) formed(now time.Duration) bool {
	return !slices.ContainsFunc(l.members, func(m *member) bool { return !m.link.Alive(now) })
}

// serving reports whether the lane lacks nothing, except perhaps leases.
func (l *lane) serving(now time.Duration) bool {
	return l.formed(now) && !l.severed && !slices.ContainsFunc(l.members, func(m *member) bool { return !m.link.Beat.Ready })
}

func (l *lane) usable(now time.Duration) bool {
	return l.serving(now) && !slices.ContainsFunc(l.members, func(m *member) bool { return len(m.blocks) == 0 })
}

// uneven reports whether the blocks that are next in line differ in size. Honest
// members agree on one, and a shorter block burns the rest of the others'.
func (l *lane) uneven() bool {
	first := l.members[0].blocks
	return len(first) > 0 && slices.ContainsFunc(l.members, func(m *member) bool {
		return len(m.blocks) > 0 && len(m.blocks[0].Commitments) != len(first[0].Commitments)
	})
}

// rateLanes estimates each lane's three trips: batch, receipt and shares.
func (c *Coordinator) rateLanes() {
	now := c.host.Now()
	for _, l := range c.lanes.list {
		if !l.formed(now) {
			continue
		}
		var network time.Duration
		l.expected, l.severed = 0, false
		for _, from := range l.members {
			for _, to := range l.members {
				across, heard := between(from, to)
				l.severed = l.severed || !heard
				trips := (from.link.RoundTrip + across + to.link.RoundTrip) / 2
				network, l.expected = max(network, trips), max(l.expected, trips+min(from.link.Beat.Delay, far))
			}
		}
		// Load and silence lengthen round trips too, so this follows them up only slowly.
		switch {
		case l.network == 0:
		case c.level(now) >= admit.Crowded:
			network = min(network, l.network)
		default:
			network = min(network, l.network+l.network/256+50*time.Microsecond)
		}
		l.network = network
	}
	c.rateSilences()
}

// rateSilences takes the members' word on which of them cannot hear one another.
func (c *Coordinator) rateSilences() {
	for _, l := range c.lanes.list {
		l.unheard = 0
		for _, to := range l.members {
			for _, from := range l.members {
				if from == to || to.link == nil {
					continue
				}
				lag := far // a link that was given up is no longer reported
				if r := reach(to.link, from.peer); r != nil {
					lag = min(r.Lag, far)
				}
				l.unheard = max(l.unheard, lag)
			}
		}
	}
}

func lagging(b *wire.Beat) bool {
	return slices.ContainsFunc(b.Reach, func(r wire.Reach) bool { return r.Lag > lagSlack })
}

// silencePrice is what a lag adds to the cost of a lane.
func silencePrice(lag time.Duration) time.Duration {
	price := 2*max(0, lag-lagSlack) + 20*max(0, lag-alarmingLag)
	if lag > damningLag {
		price += damningPrice
	}
	return price
}

// between is the round trip between two members, as the receiver sees it.
func between(from, to *member) (_ time.Duration, heard bool) {
	if from == to {
		return 0, true
	}
	if r := reach(to.link, from.peer); r != nil {
		return min(r.RoundTrip, 2*far), true
	}
	return 2 * far, false
}

// cost ranks a formed lane. A member's silence counts at once, so traffic
// leaves a dead party long before it is declared gone.
func (c *Coordinator) cost(l *lane, now time.Duration) time.Duration {
	cost := l.expected + silencePrice(l.unheard) + time.Duration(l.grudge.Value(now))
	for _, m := range l.members {
		cost += silencePrice(m.link.Lag(now)) + time.Duration(c.lanes.grudges[m.peer.Party].Value(now))
		if m.link.Beat.Leaving {
			cost += far
		}
	}
	if l.uneven() {
		cost += far
	}
	return cost
}

// bestLane picks a lane with stock that sits in the stamp and among the parties.
func (c *Coordinator) bestLane(s *stamp, among ident.PartySet) *lane {
	now := c.host.Now()
	type offer struct {
		lane *lane
		cost time.Duration
	}
	offers, lowest := make([]offer, 0, 64), math.MaxInt64-sameCost
	for _, l := range c.lanes.list {
		if !among.Covers(l.parties) || !l.usable(now) || !s.holds(l) {
			continue
		}
		cost := c.cost(l, now)
		if l == c.flights.lastLane {
			cost -= cost/10 + stickiness
			if c.level(now) >= admit.Crowded {
				cost -= overloadStickiness
			}
		}
		offers, lowest = append(offers, offer{l, cost}), min(lowest, cost)
	}
	var best *lane
	own := c.ownParties(now)
	for _, o := range offers {
		if o.cost <= lowest+sameCost && (best == nil || (o.lane.parties&own).Len() > (best.parties&own).Len()) {
			best = o.lane
		}
	}
	return best
}

// ownParties is the parties that this coordinator favours once its batches are
// so large that spreading the work gains more than sharing a lane does.
func (c *Coordinator) ownParties(now time.Duration) (own ident.PartySet) {
	rate := c.flights.rate.PerSecond(now)
	if c.lanes.spread = rate > spreadRate || c.lanes.spread && rate > spreadRate*3/4; c.lanes.spread {
		for i := range c.cluster.Threshold {
			own = own.With(ident.Party((int(c.self.Coordinator)*c.cluster.Threshold+i)%c.cluster.Parties + 1))
		}
	}
	return own
}

func (c *Coordinator) begrudge(parties ident.PartySet, d time.Duration) {
	for p := range parties.All() {
		c.lanes.grudges[p].Add(c.host.Now(), float64(d))
	}
}

// fail counts against a lane, doubly each time in a row, and a little against
// its members: the one at fault is in every lane that fails. A cut between them
// is nobody's fault, and costs enough while it lasts.
func (c *Coordinator) fail(l *lane) {
	if now := c.host.Now(); now-l.failedAt >= presence.Period {
		l.grudge.Add(now, float64(100*time.Millisecond<<l.failures))
		l.failures, l.failedAt = min(l.failures+1, 8), now
		if l.unheard <= damningLag {
			c.begrudge(l.parties, 20*time.Millisecond)
		}
	}
}
