// Package party is the signer's state machine. It wires seats, lanes, the
// reserve, request names and keys together, and watches its peers.
package party

import (
	"encoding/json"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/party/reserve"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

const (
	// drainQuiet is how long a draining party waits after its last spend.
	drainQuiet = 400 * time.Millisecond
	// drainStragglers is how long it serves the few requests that no other lane can.
	drainStragglers = 2 * time.Second
	// drainRetries is how long after a share it waits for the retry of a request that has no result.
	drainRetries = 10 * time.Second
)

// Config is what a party is built from. The caller has checked the manifest
// against the secret.
type Config struct {
	Manifest    *manifest.Manifest
	Secret      *secret.Party
	Incarnation *safety.Incarnation
	Policy      *policy.Signed
	Tuning      Tuning
	// Revised, if set, is called in a step when [Party.Manifest] may have changed.
	Revised func()
}

// Identity describes a party to package safety.
func Identity(m *manifest.Manifest, own *secret.Party, cell ident.Cell) safety.Config {
	return safety.Config{Cluster: m.Cluster(), Binding: m.Binding, Cell: cell, Party: own.Number, Secret: own.Nonces()}
}

// Party is one incarnation of a signer.
type Party struct {
	cfg     Config
	host    host.Host
	self    ident.Peer
	cluster ident.Cluster

	links    *presence.Links
	alarms   *presence.Alarms
	watch    watch
	policies policies
	stocking stocking

	seats   *safety.Seats
	book    *requests.Book
	lanes   *lane.Lanes
	reserve *reserve.Reserve
	journal *journal.Journal
	results *results.Store
	space   *space.Keeper
	keys    *keys.Holder

	draining bool
}

// New opens the party's disk and starts it. It blocks, and must be the first step.
func New(h host.Host, d host.Disk, cfg Config) *Party {
	p := &Party{
		cfg: cfg, cluster: cfg.Manifest.Cluster(),
		self: cfg.Incarnation.Self(), seats: cfg.Incarnation.Seats(),
		alarms: presence.NewAlarms(h),
	}
	p.links = presence.NewLinks(h, p.composeBeat)
	h = p.links.Host()
	p.host = h
	t, box := cfg.Tuning, seal.NewBox(cfg.Secret.Sealing(), p.self.Party, p.self.Cell)
	p.stocking = newStocking(h.Now(), &t, t.plan(p.cluster))
	p.loadPolicies(d, box)
	p.journal = journal.Open(h, d, box, p.self, t.JournalQuota)
	p.results = results.Open(h, d, box, t.ResultsQuota, t.Retention)
	p.keepSpace(d)
	p.keys = keys.Open(h, d, keys.Config{
		Manifest: cfg.Manifest, Secret: cfg.Secret, Self: p.self, Gate: p.trustedGate, BeforeDealing: p.beforeDealing,
		Alarm: func(kind status.AlarmKind, detail string) { p.alarms.Raise(kind, p.self.Party, detail) },
	})
	p.watch = watch{journalStart: unread, known: map[ident.Peer]*incarnation{}}
	p.book = requests.NewBook(h, p.seats, p.results, new(cfg.Secret.Sealing().Derive("name fingerprint")),
		requests.Limits{Life: t.StampLife, Memory: t.NamesMemory})
	p.lanes = lane.New(lane.Config{
		Host: h, Incarnation: cfg.Incarnation, Threshold: p.cluster.Threshold, Binding: cfg.Manifest.Binding,
		Book: p.book, Journal: p.journal, Authorizer: authorizer{p}, BlockSize: t.BlockSize, OffloadRate: t.OffloadRate,
		Stocked: p.stocking.plan.lanePairs / 2,
	})
	p.reserve = reserve.Open(reserve.Config{
		Host: h, Disk: d, Box: box, Incarnation: cfg.Incarnation, Cluster: p.cluster, Links: p.links,
		BlockSize: t.BlockSize, ChunkBlocks: p.stocking.plan.chunkBlocks,
	})
	host.Every(h, presence.Period, p.tick)
	host.Every(h, 500*time.Millisecond, p.book.Expire)
	p.loadManifests()
	p.awaitEnding()
	return p
}

func (p *Party) tick() {
	if err := p.journal.Err(); err != nil {
		p.alarms.Raise(status.DiskFailing, p.self.Party, err.Error())
	}
	p.reviewMembers()
	p.lanes.Tick()
	p.reserve.Tick()
	p.pump()
	p.listLanes()
	p.links.Tick()
}

// LinkUp implements host.Machine.
func (p *Party) LinkUp(peer ident.Peer) {
	p.keys.LinkUp(peer)
	p.policies.LinkUp(peer)
	if peer.Cell == p.self.Cell && peer.Party != p.self.Party {
		p.links.Up(peer)
	}
}

// LinkDown implements host.Machine.
func (p *Party) LinkDown(peer ident.Peer) {
	p.keys.LinkDown(peer)
	p.policies.LinkDown(peer)
	p.links.Down(peer)
	p.lanes.Forget(peer)
}

// Receive implements host.Machine.
func (p *Party) Receive(from ident.Peer, m wire.Message) {
	link := p.links.Find(from)
	if m.Type().AboutKeys() {
		p.keys.Receive(from, m)
		return
	}
	if p.policies.Receive(from, m) || link == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Beat:
		p.takeBeat(link, m)
	case *wire.OpenSeat:
		p.openSeat(from, m)
	case *wire.Join:
		p.join(from, m)
	default:
		if from.IsParty() {
			p.fromParty(from, m)
		} else {
			p.fromCoordinator(from, m)
		}
	}
}

func (p *Party) fromParty(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Receipt:
		p.takeReceipt(from, m)
	case *wire.Offers:
		p.takeOffers(from, m)
	case *wire.Withdrawal:
		if !p.quarantined(from) {
			p.host.Send(from, p.cfg.Incarnation.Witness(from, m))
		}
	case *wire.Survey:
		p.host.Send(from, p.cfg.Incarnation.Survey(from, m))
	case *wire.Surveyed:
		p.reserve.Surveyed(from, m)
	case *wire.SeatOpened:
		p.reserve.Opener.Opened(from, m)
	case *wire.Joined:
		p.reserve.Opener.Joined(from, m)
	}
}

func (p *Party) fromCoordinator(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Spend:
		p.keys.Expect(len(m.Items), true, func(i int) *ident.Key { return &m.Items[i].Key })
		p.lanes.Spend(from, m)
	case *wire.Publish:
		p.keys.Expect(len(m.Outcomes), false, func(i int) *ident.Key { return &m.Outcomes[i].Key })
		p.book.Settle(from.Coordinator, m.Outcomes, authorizer{p})
		for i := range m.Sums {
			p.book.Record(from.Coordinator, p.lanes.Complete(from, &m.Sums[i]))
		}
	case *wire.Lease:
		p.lanes.Lease(from, m)
		p.pump()
	case *wire.Inquiry:
		p.answer(from, m)
	case *wire.Describe:
		p.host.Send(from, &wire.Described{Stamp: m.Stamp, Panel: p.book.Panel(m.Stamp)})
	case *wire.StatusQuery:
		if text, err := json.Marshal(p.Status()); err == nil {
			p.host.Send(from, &wire.StatusReply{Ticket: m.Ticket, JSON: text})
		}
	}
}

func (p *Party) takeReceipt(from ident.Peer, m *wire.Receipt) {
	switch verified := p.cfg.Incarnation.Verify(from, m); {
	case verified == nil:
	case m.Kind == wire.ClaimSpend:
		p.noteLength(from, m.JournalLength)
		p.lanes.Receipt(from, m, verified)
	default:
		p.reserve.Receipt(m.Ticket, verified)
	}
}

// openSeat serves stamps to coordinators and reserves to parties.
func (p *Party) openSeat(from ident.Peer, m *wire.OpenSeat) {
	if m.Kind == ident.KindStamp && !from.IsParty() || m.Kind == ident.KindReserve && from.IsParty() && !p.quarantined(from) {
		p.host.Send(from, &wire.SeatOpened{Ticket: m.Ticket, Number: p.seats.Open(from, m.Kind).Number()})
	}
}

func (p *Party) join(from ident.Peer, m *wire.Join) {
	seat := p.seats.Join(from, m.Panel)
	if seat == nil {
		return
	}
	if m.Panel.Kind == ident.KindStamp {
		p.book.Begin(seat)
	}
	p.host.Send(from, &wire.Joined{Ticket: m.Ticket})
}

func (p *Party) answer(from ident.Peer, m *wire.Inquiry) {
	reply := func(findings []wire.Finding) {
		for i := range findings {
			findings[i].Index = uint16(i)
		}
		p.host.Send(from, &wire.Findings{Ticket: m.Ticket, Findings: findings})
	}
	if p.unready() != "" {
		reply(nil)
		return
	}
	p.book.Answer(from, m.Questions, authorizer{p}, reply)
}

// Drain asks coordinators to go elsewhere, and calls done once they have and
// the disk is up to date. The party goes on serving whoever still needs it.
func (p *Party) Drain(done func()) {
	p.draining = true
	for _, l := range p.links.All() {
		p.links.Beat(l)
	}
	giveUpAt := p.host.Now() + drainStragglers
	var check func()
	check = func() {
		early := p.host.Now() < giveUpAt
		if early && !p.reserve.Saved() || !p.lanes.Idle(drainQuiet) && (early || !p.dispensable()) {
			p.host.After(presence.Period, check)
			return
		}
		p.flush(func() { p.awaitRetries(p.host.Now(), done) })
	}
	p.host.After(drainQuiet, check)
}

// awaitRetries waits for requests that were left unfinished by a given time. A takeover
// that could not ask this member would find their last attempts in doubt (rule 13).
func (p *Party) awaitRetries(by time.Duration, done func()) {
	if !p.book.Unfinished(p.host.Now()-drainRetries, by) {
		p.flush(done)
		return
	}
	p.host.After(presence.Period, func() { p.awaitRetries(by, done) })
}

func (p *Party) flush(done func()) { p.journal.Flush(func() { p.results.Flush(done) }) }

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
