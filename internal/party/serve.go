package party

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/party/spend"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// serveRequests builds the path that a request takes through the party.
func (p *Party) serveRequests() {
	cfg, t := &p.cfg, &p.cfg.Tuning
	checker := check.New(check.Config{
		Cluster: p.cluster.ID, Cell: p.self.Cell, Secret: cfg.Secret.Sealing().Derive("name fingerprint"),
		Keys: p.keys, Gate: func() check.Gate { return p.policies.gate.Load() }, Explain: p.policies.Explain,
		Frozen: p.freezes.Table.Frozen, Withdrawn: p.keys.Withdrawn, Binding: cfg.Manifest.Binding,
		Work: func(job, done func()) { p.host.Work(host.Refill, job, done) },
	})
	p.lanes = lane.New(lane.Config{
		Host: p.host, Incarnation: cfg.Incarnation, Threshold: p.cluster.Threshold, Binding: cfg.Manifest.Binding,
		BlockSize: t.BlockSize, Stocked: p.stocking.plan.lanePairs / 2,
	})
	crowded := func() bool { return p.lanes.Rate() >= t.OffloadRate }
	p.book = requests.NewBook(requests.Config{
		Host: p.host, Self: p.self.Party, Cluster: p.cluster, Seats: p.seats, Store: p.results, Checker: checker, Crowded: crowded,
		Binding:    cfg.Manifest.Binding,
		Alive:      func(peer ident.Peer) bool { return p.links.Find(peer).Alive(p.host.Now()) },
		Piggyback:  func(to ident.Peer, m wire.Message) { p.links.Piggyback(to, m, presence.Period) },
		Replaced:   p.links.Replaced,
		Owner:      p.owner,
		HeardAt:    p.heardAt,
		SilentFrom: p.silentFrom,
		CutOff:     p.cutOff,
		Copying:    func() bool { return p.copier.Uncopied() != 0 },
		Strained:   func() bool { return p.spends.Strained() },
		Life:       t.StampLife, Memory: t.NamesMemory,
	})
	p.spends = spend.New(spend.Config{
		Host: p.host, Incarnation: cfg.Incarnation, Binding: cfg.Manifest.Binding, Lanes: p.lanes, Book: p.book,
		Journal: p.journal, Checker: checker, Serving: p.serving, RoundTrip: p.roundTrip, Crowded: crowded, Senders: p.links.Senders,
		NoRoomFor: p.space.NoRoomFor, Wasted: p.space.Wasted,
		Damaged: func() {
			p.alarms.Raise(status.BadShare, p.self.Party, "one of its key shares has changed in memory, and signs nothing")
		},
	})
}

// cutOff reports whether this party and those that answer it are fewer than t. Any t include
// one whose operator has signed a revocation.
func (p *Party) cutOff() bool {
	heard := 1
	for range p.links.Live(p.cluster.Everyone().Without(p.self.Party)) {
		heard++
	}
	return heard < p.cluster.Threshold
}

func (p *Party) heardAt(peer ident.Peer) time.Duration {
	if l, now := p.links.Find(peer), p.host.Now(); l != nil {
		return now - l.Age(now)
	}
	return 0
}

// silentFrom is when a process's next beat will be well overdue, or zero if its link is down.
func (p *Party) silentFrom(run ident.Incarnation) time.Duration {
	if owner, linked := p.owner(run); linked {
		now := p.host.Now()
		return now - p.links.Find(owner).Quiet(now) + presence.Overdue
	}
	return 0
}

func (p *Party) owner(run ident.Incarnation) (_ ident.Peer, linked bool) {
	for _, l := range p.links.All() {
		if l.Peer.Incarnation == run && !l.Peer.IsParty() {
			return l.Peer, true
		}
	}
	return ident.Peer{}, false
}

// roundTrip is the longest from this party to another member of a lane.
func (p *Party) roundTrip(lane *ident.Panel) (longest time.Duration) {
	for i := range lane.Seats {
		if l := p.links.Find(lane.Peer(i)); l != nil {
			longest = max(longest, l.RoundTrip)
		}
	}
	return longest
}

// serving withholds this party's receipt from a member whose policy is older
// than one it has shown before, so that an old policy signs nothing.
func (p *Party) serving(lane *ident.Panel) bool {
	for i := range lane.Seats {
		peer := lane.Peer(i)
		if peer != p.self && (p.stale(peer) || p.quarantined(peer)) {
			return false
		}
	}
	return p.notSigning() == ""
}
