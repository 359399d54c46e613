//go:build linux

package main

import (
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/process"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
	"keelway.example/oncesig/internal/trust/approval"
)

const (
	coordinators = 7
	messageSize  = 250
	inFlight     = 2048 // requests of one coordinator
	leaseAhead   = 6    // blocks
	spacing      = host.Phase / 3
)

type counts struct {
	shares, refused atomic.Int64

	mu    sync.Mutex
	times []time.Duration // from each spend to its shares
}

// takeTimes returns those since the last call, in order.
func (c *counts) takeTimes() (times []time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	times, c.times = c.times, nil
	slices.Sort(times)
	return times
}

// feeder is a coordinator that has requests of its own, and talks to one party.
type feeder struct {
	*process.Process
	*counts
	links   *presence.Links
	self    ident.Peer
	cluster ident.Cluster
	client  ident.Client
	tagKey  *approval.Key
	keys    []ident.Key
	message []byte

	party     ident.Peer
	lane      ident.Panel
	witnesses []*safety.Incarnation
	stamps    []ident.PanelID
	blocks    []*wire.Leased
	offset    int
	flying    map[wire.Ticket]time.Duration
	serial    uint64
	credit    float64
}

func startLoad(layout *dev.Layout, keys []ident.Key) (*counts, error) {
	total, cluster := new(counts), layout.Cluster
	tagger, log := approval.NewTagger(cluster.Client, cluster.Manifest), slog.New(slog.DiscardHandler)
	for _, secret := range cluster.Coordinators[:coordinators] {
		credentials, err := transport.NewCredentials(secret)
		if err != nil {
			return nil, err
		}
		f := &feeder{
			counts: total, cluster: cluster.Manifest.Cluster(), client: tagger.Client(), tagKey: tagger.KeyFor(cluster.Manifest.Party(1)),
			self: ident.Peer{Coordinator: secret.Number, Incarnation: ident.Incarnation{byte(secret.Number)}},
			keys: keys, message: make([]byte, messageSize), flying: map[wire.Ticket]time.Duration{},
		}
		network := transport.New(f.self, credentials, cluster.Manifest, log)
		f.Process = process.New(network, log)
		f.Step(func() {
			f.links = presence.NewLinks(f, func(*presence.Link) wire.Beat { return wire.Beat{Lanes: uint64(len(f.lane.Seats)) << 32} })
			host.Every(f, presence.Period, f.links.Tick)
			host.Every(f, spacing, func() {
				f.credit = min(f.credit+*rate*spacing.Seconds()/coordinators, inFlight)
				f.spend()
			})
		})
		network.Start(f, f)
		network.Update(cluster.Manifest, transport.Targets(cluster.Manifest, f.self)[:1])
	}
	return total, nil
}

func (f *feeder) LinkUp(peer ident.Peer) {
	f.party = peer
	f.links.Up(peer)
	f.Send(peer, &wire.Listing{}) // a party serves nobody that may know more
}

func (f *feeder) LinkDown(peer ident.Peer) { f.links.Down(peer) }

func (f *feeder) Receive(from ident.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Beat:
		f.links.Take(f.links.Find(from), m)
	case *wire.FreezeCall:
		f.Send(from, &wire.FreezeReply{Ticket: m.Ticket})
	case *wire.Lanes:
		if f.lane.Seats == nil && len(m.Panels) > 0 {
			f.begin(m.Panels[0])
		}
	case *wire.SeatOpened:
		stamp := ident.Panel{Kind: ident.KindStamp, Seats: append([]ident.Seat(nil), f.lane.Seats...)}
		stamp.Seats[0].Number = m.Number
		for p := members + 1; p <= f.cluster.Parties; p++ {
			stamp.Seats = append(stamp.Seats, ident.Seat{Party: ident.Party(p)})
		}
		f.Send(from, &wire.Join{Panel: stamp})
		f.stamps = append(f.stamps, stamp.ID())
	case *wire.Leased:
		f.blocks = append(f.blocks, m)
	case *wire.Shares:
		f.publish(m)
	}
	f.spend()
}

func (f *feeder) begin(panel ident.Panel) {
	f.lane = panel
	for _, seat := range panel.Seats[1:] {
		f.witnesses = append(f.witnesses, safety.Clone(safety.Config{Cluster: f.cluster, Party: seat.Party, Secret: new(seal.Key)}, seedOf(seat.Party)))
	}
	for range *stamps {
		f.Send(f.party, &wire.OpenSeat{Kind: ident.KindStamp})
	}
	f.Send(f.party, &wire.Lease{Lane: panel.ID(), Want: leaseAhead})
}

// request is a new one, and its tag.
func (f *feeder) request(hash ident.Digest) (wire.Subject, ident.Tag) {
	f.serial++
	s := wire.Subject{Client: f.client, Stamp: f.stamps[rand.IntN(len(f.stamps))], Name: "payment-" + strconv.FormatUint(f.serial, 10), Key: f.keys[rand.IntN(len(f.keys))]}
	return s, f.tagKey.Tag(approval.Sign(f.cluster.ID, ident.RequestID{Stamp: ident.Stamp{Panel: s.Stamp}, Name: s.Name}, s.Key, "", hash))
}

func (f *feeder) spend() {
	n, hash := *batch, ident.Digest(sha256.Sum256(f.message))
	for len(f.stamps) == *stamps && len(f.blocks) > 0 && (len(f.flying)+1)*n <= inFlight && (*rate == 0 || f.credit >= float64(n)) {
		block := f.blocks[0]
		m := &wire.Spend{
			Ticket: host.NewTicket(f), Lane: block.Lane, Blocks: []ident.Block{block.Block}, LeaseTags: make([]ident.Tag, 1), Offset: uint32(f.offset),
			Commitments: block.Commitments[f.offset:][:n], Items: make([]wire.Item, n), Tags: make([]ident.Tag, n),
		}
		for _, w := range f.witnesses {
			theirs := ident.Block{Party: w.Self().Party, Birth: block.Lane, Index: block.Block.Index}
			m.Blocks, m.LeaseTags = append(m.Blocks, theirs), append(m.LeaseTags, w.Tag(f.party, lane.LeaseFields(block.Lane, theirs, f.self)))
		}
		inquiry := &wire.Inquiry{}
		for i := range m.Items {
			it := &m.Items[i]
			it.Subject, m.Tags[i] = f.request(hash)
			it.Turn.Serial, it.Message = f.serial, f.message
			if rand.Float64() < *repeats && len(inquiry.Questions) < wire.MaxQuestions {
				inquiry.Questions = append(inquiry.Questions, wire.Question{Subject: it.Subject, MessageHash: hash, Tag: m.Tags[i], Wait: time.Second})
			}
		}
		m.Fingerprint(frost.FROST3)
		if f.Send(f.party, m); inquiry.Questions != nil {
			f.Send(f.party, inquiry)
		}
		f.flying[m.Ticket], f.credit = f.Clock(), f.credit-float64(n)
		if f.offset += n; f.offset+n > len(block.Commitments) {
			f.blocks, f.offset = f.blocks[1:], 0
			f.Send(f.party, &wire.Lease{Lane: block.Lane, Done: block.Number + 1, Want: block.Number + 1 + leaseAhead})
		}
	}
}

// publish passes the party's own shares off as sums. It verifies no result that nobody disputes.
func (f *feeder) publish(m *wire.Shares) {
	f.mu.Lock()
	f.times = append(f.times, (f.Clock() - f.flying[m.Ticket]).Round(10*time.Microsecond))
	f.mu.Unlock()
	delete(f.flying, m.Ticket)
	if f.shares.Add(int64(len(m.Shares))); len(m.Shares) != *batch {
		f.refused.Add(1)
		return
	}
	sums := &wire.Propose{Ticket: m.Ticket, Spend: m.Ticket, Items: wire.NewBits(*batch), Sums: m.Shares}
	for i := range m.Shares {
		sums.Items.Set(i)
	}
	others := make([]wire.Outcome, *batch*(f.cluster.Parties-members)/members)
	for i := range others {
		o := &others[i]
		o.Subject, o.Tag = f.request(o.MessageHash)
	}
	f.Send(f.party, sums)
	f.Send(f.party, &wire.Publish{Outcomes: others})
}
