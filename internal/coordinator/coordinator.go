// Package coordinator is the state machine that turns clients' requests into
// signatures in one cell. It holds no share and nothing durable, and the
// parties do not trust it; its duties are rules 12, 13 and 15.
//
// A request is queued (door.go), sent in a batch on the best lane (dispatch.go)
// and answered from the shares (batch.go). One that a seat did not admit goes
// on to recall its result or take the name over (recall.go, takeover.go).
package coordinator

import (
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/desk"
	"keelway.example/oncesig/internal/coordinator/pick"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/peers/relay"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// Config is what a coordinator is built from.
type Config struct {
	Manifest *manifest.Manifest
	// Self names this process, with the cell that it serves.
	Self ident.Peer
	// Standby is for a cell that gets little of this process's traffic.
	Standby bool
}

// Coordinator serves one cell.
type Coordinator struct {
	host    host.Host
	self    ident.Peer
	cluster ident.Cluster
	binding frost.Binding
	standby bool

	links  *presence.Links
	alarms *presence.Alarms
	desk   *desk.Desk
	relay  *relay.Relay

	door      door
	lanes     lanes
	picker    pick.Picker
	stamps    stamps
	flights   flights
	inquiries inquiries
	outbox    outbox
	poll      poll
	absences  [ident.MaxParties + 1]absence

	ballots ballot.Issuer
	lapses  lapses
	cause   cause
	blaming bool
	wakeAt  time.Duration // of the earliest timer set, or zero
	sweepAt time.Duration
	// stalledUntil follows a timer that ran late.
	stalledUntil time.Duration
	cutOffAt     time.Duration // when it began to seem so, or zero
	totals       status.Coordinator

	ready  atomic.Bool
	strain atomic.Uint32
}

// New starts a coordinator.
func New(h host.Host, cfg Config) *Coordinator {
	c := &Coordinator{
		self: cfg.Self, cluster: cfg.Manifest.Cluster(), binding: cfg.Manifest.Binding, standby: cfg.Standby,
		alarms: presence.NewAlarms(h), desk: desk.New(h, cfg.Manifest, cfg.Self.Cell),
		lanes: newLanes(), picker: pick.New(), flights: newFlights(), lapses: newLapses(),
		inquiries: inquiries{sent: map[wire.Ticket]*sentInquiry{}},
		totals:    status.Coordinator{RefusedTotal: map[string]uint64{}},
	}
	c.door = newDoor(c.desk.Clients)
	c.links = presence.NewLinks(h, func(l *presence.Link) wire.Beat { return wire.Beat{Lanes: c.lanes.versions[l.Peer]} })
	c.host, c.relay = c.links.Host(), relay.New(h, cfg.Manifest, func(*policy.Signed) {})
	c.stamps.byID, c.stamps.opener.Host = map[ident.PanelID]*stamp{}, h
	host.Every(h, presence.Period, c.tick)
	return c
}

// Desk is where keys are made and listed.
func (c *Coordinator) Desk() *desk.Desk { return c.desk }

// SetStandby changes Config.Standby.
func (c *Coordinator) SetStandby(standby bool) { c.standby = standby }

// Spacing is the period on whose multiples batches go out, or zero if they go at once.
func (c *Coordinator) Spacing() time.Duration { return c.flights.spacing }

// Ready reports whether a signature would succeed now. Any goroutine may call it.
func (c *Coordinator) Ready() bool { return c.ready.Load() }

func (c *Coordinator) tick() {
	c.picker.Balance(c.queues())
	c.review()
	c.strain.Store(uint32(c.gauge(c.host.Now())))
	c.tendStamps()
	c.door.queue.Tidy(c.host.Now())
	c.links.Tick()
}

// review takes stock after the parties or lanes have changed.
func (c *Coordinator) review() {
	c.rateLanes()
	c.tendLeases()
	c.hand()
	s := c.stamps.current
	c.ready.Store(s != nil && c.bestLane(s, c.cluster.Everyone()) != nil)
}

// alive is the parties that answer.
func (c *Coordinator) alive() ident.PartySet {
	var set ident.PartySet
	now := c.host.Now()
	for _, l := range c.links.All() {
		if l.Alive(now) {
			set = set.With(l.Peer.Party)
		}
	}
	return set
}

// readyParties is those that also say that they will sign.
func (c *Coordinator) readyParties() (set ident.PartySet) {
	for p := range c.cluster.Everyone().All() {
		if l := c.links.Best(p); l != nil && l.Beat.Ready {
			set = set.With(p)
		}
	}
	return set
}

// LinkUp implements host.Machine.
func (c *Coordinator) LinkUp(peer ident.Peer) {
	if peer.IsParty() && peer.Cell == c.self.Cell {
		c.desk.LinkUp(peer)
		c.relay.LinkUp(peer)
		c.links.Up(peer)
	}
}

// LinkDown implements host.Machine.
func (c *Coordinator) LinkDown(peer ident.Peer) {
	c.desk.LinkDown(peer)
	c.relay.LinkDown(peer)
	c.noteAbsence(c.links.Find(peer))
	c.links.Down(peer)
	c.forgetMember(peer)
	c.review()
	c.sweepAt = 0
	c.advance()
}

// Receive implements host.Machine.
func (c *Coordinator) Receive(from ident.Peer, m wire.Message) {
	link := c.links.Find(from)
	if link == nil || c.relay.Receive(from, m) {
		return
	}
	switch m := m.(type) {
	case *wire.Shares:
		c.takeShares(from, m)
	case *wire.Beat:
		if c.links.Take(link, m) && lagging(m) {
			c.rateSilences()
		}
		return
	case *wire.Leased:
		c.takeLeased(from, m)
	case *wire.Findings:
		c.takeFindings(from, m)
	case *wire.Lanes:
		c.takeLanes(link, m)
	case *wire.Described:
		c.takeDescribed(from, m)
	case *wire.SeatOpened:
		c.stamps.opener.Opened(from, m)
	case *wire.Joined:
		c.stamps.opener.Joined(from, m)
	case *wire.StatusReply:
		c.takeStatus(from, m)
	default:
		c.desk.Receive(from, m)
	}
	c.advance()
}

// advance does whatever is due, and sets a timer if more will be. Every step
// that moves a request ends with it.
func (c *Coordinator) advance() {
	now := c.host.Now()
	if c.wakeAt != 0 && now >= c.wakeAt {
		if now-c.wakeAt > timing.Slack {
			c.stalledUntil = now + timing.Slack
		}
		c.wakeAt = 0
	}
	if now >= c.sweepAt {
		c.sweepAt = host.Next(now, timing.Spacing)
		c.sweep(now)
	}
	if now >= c.flights.nextAt || c.door.queue.Len() >= fullBatch {
		c.dispatch(now)
		c.sendInquiries()
		c.publish(c.flights.spacing * 3 / 2)
	}
	switch {
	case now < c.flights.nextAt && (c.door.queue.Len() > 0 || len(c.door.again) > 0 || c.inquiries.unsent()):
		c.wake(c.flights.nextAt)
	case c.door.calls.Used() > 0 || len(c.flights.list) > 0 || c.outbox.count > 0:
		c.wake(max(c.sweepAt, c.flights.nextAt))
	}
}

func (c *Coordinator) sweep(now time.Duration) {
	c.turnAway(now)
	c.expireRequests(now)
	c.lapses.trim(now)
	c.picker.Load(now, c.door.rate.PerSecond(now), c.cellRate(), c.level(now) >= admit.Crowded)
	c.listen(now)
	c.hedge(now, now < c.stalledUntil)
	c.expireInquiries(now)
	c.wakeSleepers(now)
}

func (c *Coordinator) wake(at time.Duration) {
	if c.wakeAt != 0 && c.wakeAt <= at {
		return
	}
	c.wakeAt = at
	c.host.After(at-c.host.Now(), func() {
		if c.wakeAt == at {
			c.wakeAt = min(at, c.host.Now()) // a clock may have been set back
			c.advance()
		}
	})
}
