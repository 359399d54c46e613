package coordinator

import (
	"slices"
	"sort"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/hindrance"
	"keelway.example/oncesig/internal/coordinator/pick"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// far bounds what a party's word can add to the time of a lane.
	far = time.Second
	// leaseNumbers is more blocks than one lane is ever leased.
	leaseNumbers = 1 << 36
)

// lane is this coordinator's view of a panel of signers.
type lane struct {
	pick.Lane
	id      ident.PanelID
	members []*member
	heldBy  *stamp // the last stamp found to seat all the members
	offset  int    // next pair in every member's first block

	diskWait time.Duration // the part of Latency that is spent on slow disks
	severed  bool          // one member has given up hearing another
	rate     presence.Fading
	usedAt   time.Duration
	stuckAt  time.Duration // the last sweep that found one of its batches late
}

// member is one seat of a lane.
type member struct {
	peer ident.Peer
	link *presence.Link // nil unless the party lists the lane
	// unheard is the longest lag of another member at this one.
	unheard time.Duration
	young   bool // it says that it has yet to stock the lane
	supply
}

type lanes struct {
	byID     map[ident.PanelID]*lane
	list     []*lane // by rising set of parties
	versions map[ident.Peer]uint64
	// firstLease is the number of the first block leased in the newest lane.
	firstLease uint64
	blockSize  int           // of the last block received
	stockAt    time.Duration // when laneFor may next stock a lane
	idleAt     time.Duration // when an idle lane may next be leased a block
	// lateAt is when each party's own beats were last late here.
	lateAt [ident.MaxParties + 1]time.Duration
}

func newLanes() lanes {
	return lanes{byID: map[ident.PanelID]*lane{}, versions: map[ident.Peer]uint64{}}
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
			l := c.laneOf(panel)
			listed[l], l.members[l.member(link.Peer)].young = true, m.Young.Has(i)
		}
	}
	c.relist(link.Peer, link, listed)
	c.review()
}

func (c *Coordinator) laneOf(panel *ident.Panel) *lane {
	id := panel.ID()
	l := c.lanes.byID[id]
	if l == nil {
		l = &lane{Lane: pick.Lane{Parties: panel.Parties()}, id: id, rate: presence.Fading{HalfLife: timing.Promise / 2}}
		// A party that did not see the link break still has the old lease, if this
		// lane was known before. Higher numbers end that one and start another.
		c.lanes.firstLease += leaseNumbers
		first := c.lanes.firstLease
		for i := range panel.Seats {
			l.members = append(l.members, &member{peer: panel.Peer(i), supply: supply{next: first, done: first, want: first}})
		}
		at := sort.Search(len(c.lanes.list), func(i int) bool { return c.lanes.list[i].Parties > l.Parties })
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
		disks := make([]time.Duration, 0, ident.MaxParties)
		l.Latency, l.severed = 0, false
		for _, from := range l.members {
			delay := min(from.link.Beat.Delay, far)
			disks = append(disks, min(from.link.Beat.DiskDelay, far))
			for _, to := range l.members {
				across, heard := between(from, to)
				l.severed = l.severed || !heard
				network = max(network, (from.link.Distance+min(across.Distance, 2*far)+to.link.Distance)/2)
				l.Latency = max(l.Latency, (from.link.RoundTrip+min(across.RoundTrip, 2*far)+to.link.RoundTrip)/2+delay)
			}
		}
		// The members' delays already hold a short wait for the disk.
		l.diskWait = max(0, hindrance.DiskWait(disks)-timing.Slack)
		l.Latency += l.diskWait
		// A queue that stands on a full link passes for distance, and would then be let grow.
		if c.level(now) >= admit.Crowded {
			network = min(network, max(l.Network, timing.Promise/2))
		}
		l.Network = network
	}
	c.rateSilences()
}

// queues is the wait at each party that is ready.
func (c *Coordinator) queues() (parties ident.PartySet, waits pick.Waits) {
	parties = c.readyParties()
	for p := range parties.All() {
		waits[p] = min(waitAt(c.links.Best(p)), timing.Promise)
	}
	return parties, waits
}

// waitAt is how long a batch waits at a link's party, or on the way to it.
func waitAt(l *presence.Link) time.Duration { return l.Beat.Delay + l.RoundTrip - l.Distance }

// cellRate is the requests a second of all coordinators, by the parties' word.
func (c *Coordinator) cellRate() (rate float64) {
	for peer := range c.links.Live(c.cluster.Everyone()) {
		rate += float64(c.links.Find(peer).Beat.Rate) / float64(c.cluster.Threshold)
	}
	return rate
}

// queue is the longest that a member says a batch waits for its cores.
func (l *lane) queue() (delay time.Duration) {
	for _, m := range l.members {
		if m.link != nil {
			delay = max(delay, m.link.Beat.Delay)
		}
	}
	return delay
}

// rateSilences takes the members' word on which of them cannot hear one another.
// If either was late here too, its own link says sooner when that has ended. Any other
// silence is taken to have gone on since it was reported, unless load explains it.
func (c *Coordinator) rateSilences() {
	now, lateAt := c.host.Now(), &c.lanes.lateAt
	calm := c.level(now) == admit.Calm
	for _, l := range c.lanes.list {
		for _, to := range l.members {
			to.unheard = 0
			for _, from := range l.members {
				if from == to || to.link == nil {
					continue
				}
				lag := far // a link that was given up is no longer reported
				if r := reach(to.link, from.peer); r != nil {
					switch lag = min(r.Lag, far); {
					case now-max(lateAt[to.peer.Party], lateAt[from.peer.Party]) <= timing.Promise/2:
						lag = min(lag, timing.Slack)
					case lag > timing.Slack && calm:
						lag += to.link.Age(now)
					}
				}
				to.unheard = max(to.unheard, lag)
			}
		}
	}
}

func lagging(b *wire.Beat) bool {
	return slices.ContainsFunc(b.Reach, func(r wire.Reach) bool { return r.Lag > timing.Slack })
}

// between is the link between two members, as the receiver sees it.
func between(from, to *member) (_ wire.Reach, heard bool) {
	if from == to {
		return wire.Reach{}, true
	}
	if r := reach(to.link, from.peer); r != nil {
		return *r, true
	}
	return wire.Reach{Distance: 2 * far, RoundTrip: 2 * far}, false
}

// refresh brings up to date what changes between ticks.
func (l *lane) refresh(now time.Duration) *pick.Lane {
	l.Lag, l.Shunned, l.Young = 0, l.uneven(), false
	for _, m := range l.members {
		l.Young = l.Young || m.young
		if m.link != nil {
			l.Lag, l.Shunned = max(l.Lag, m.unheard, m.link.Lag(now)), l.Shunned || m.link.Beat.Leaving
		}
	}
	return &l.Lane
}

func (c *Coordinator) rank(l *lane, now time.Duration) pick.Rank {
	return c.picker.Rank(l.refresh(now), now)
}

// bestLane picks a lane with stock that sits in the stamp and among the parties.
func (c *Coordinator) bestLane(s *stamp, among ident.PartySet) *lane {
	now := c.host.Now()
	usable, offers := make([]*lane, 0, 64), make([]*pick.Lane, 0, 64)
	for _, l := range c.lanes.list {
		if among.Covers(l.Parties) && l.usable(now) && s.holds(l) {
			usable, offers = append(usable, l), append(offers, l.refresh(now))
		}
	}
	if best := c.picker.Best(offers, now); best >= 0 {
		return usable[best]
	}
	return nil
}

func (c *Coordinator) fail(l *lane) {
	now := c.host.Now()
	c.picker.Failed(l.refresh(now), now)
}
