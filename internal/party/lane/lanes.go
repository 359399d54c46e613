// Package lane is a party's nonces in use: it forms lanes with its peers, keeps
// their stock, and leases the stock to coordinators (rule 7).
//
// Each member offers a seat with a generation number, and the four offers of one generation make the
// panel. A member that loses its seat starts the next generation.
//
// Until a party that keeps restarting has stayed up for a while, an idle lane of its gets only the
// nonces that coordinators ask to lease, and none from a reserve.
package lane

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Config is what lanes are built from.
type Config struct {
	Host        host.Host
	Incarnation *safety.Incarnation
	Threshold   int
	Binding     frost.Binding
	// BlockSize is the least size of a block in this party's lanes.
	BlockSize int
	// Stocked is the pairs that a new lane must reach before it is fit to carry load.
	Stocked int
}

// Lanes is every lane that one incarnation sits in.
type Lanes struct {
	Config
	// OnEnd is told of each lane that ends.
	OnEnd func(*Lane)
	// Burned counts the pairs that were never claimed.
	Burned uint64

	self     ident.Peer
	pending  []*pendingLane // by rising set of parties
	byID     map[ident.PanelID]*Lane
	version  uint64
	accounts map[uint16]*account
	stock    int
	claimed  presence.Fading
}

// Lane is one panel of signers, with this party's stock for it. Its exported fields never change.
type Lane struct {
	Seat    *safety.Seat
	Panel   ident.Panel
	Self    int // index in the panel
	Parties ident.PartySet

	pending *pendingLane
	shelf   []*Block // not leased, oldest first
	leases  []*lease
	stock   int // unclaimed pairs, leased or not
	coming  int // pairs being generated or drawn
	claimed presence.Fading
	young   bool // it has never held Config.Stocked
}

// New returns an incarnation's lanes, of which there are none yet.
func New(cfg Config) *Lanes {
	return &Lanes{
		Config: cfg, self: cfg.Incarnation.Self(), byID: map[ident.PanelID]*Lane{}, accounts: map[uint16]*account{}, version: 1,
		claimed: presence.Fading{HalfLife: 2 * time.Second},
	}
}

// Find returns a lane, or nil.
func (ls *Lanes) Find(id ident.PanelID) *Lane { return ls.byID[id] }

// ID is the lane's panel ID.
func (l *Lane) ID() ident.PanelID { return l.Seat.ID() }

// BlockSize is the size of the blocks that the lane must be given.
func (l *Lane) BlockSize() int { return l.pending.blockSize }

// Ended reports whether the lane is gone for good.
func (l *Lane) Ended() bool { return l.Seat.Dropped() }

// Len is the number of lanes.
func (ls *Lanes) Len() int { return len(ls.byID) }

// Stock is the number of unclaimed pairs in all lanes.
func (ls *Lanes) Stock() int { return ls.stock }

// Rate is the recent number of pairs claimed in a second.
func (ls *Lanes) Rate() float64 { return ls.claimed.PerSecond(ls.Host.Now()) }

// Version changes whenever List does.
func (ls *Lanes) Version() uint64 { return ls.version }

// List describes the lanes to a coordinator.
func (ls *Lanes) List() *wire.Lanes {
	list := &wire.Lanes{Version: ls.version, Young: wire.NewBits(ls.Len())}
	for l := range ls.all {
		if l.young {
			list.Young.Set(len(list.Panels))
		}
		list.Panels = append(list.Panels, l.Panel)
	}
	return list
}

func (ls *Lanes) all(yield func(*Lane) bool) {
	for _, c := range ls.pending {
		if c.lane != nil && !yield(c.lane) {
			return
		}
	}
}

// Tick serves leases whose quota has come back.
func (ls *Lanes) Tick() {
	for _, c := range ls.pending {
		if c.lane != nil && c.seat.Full() {
			ls.restart(c, c.generation+1)
		} else if c.lane != nil {
			ls.serve(c.lane)
		}
	}
}

func (ls *Lanes) begin(c *pendingLane) {
	panel := c.seat.Panel()
	l := &Lane{
		Seat: c.seat, Panel: panel, Self: panel.Index(ls.self), Parties: panel.Parties(), pending: c, young: true,
		claimed: presence.Fading{HalfLife: 500 * time.Millisecond},
	}
	c.lane, ls.byID[l.ID()] = l, l
	ls.version++
}

// end drops a pending lane's seat and burns its lane's stock (rule 7).
func (ls *Lanes) end(c *pendingLane) {
	ls.Incarnation.Seats().Drop(c.seat)
	l := c.lane
	if l == nil {
		return
	}
	c.lane = nil
	delete(ls.byID, l.ID())
	ls.version++
	for _, b := range l.shelf {
		ls.retire(l, b)
	}
	for _, lease := range l.leases {
		// The lane's end is not the coordinator's doing.
		a := lease.account.asOf(ls.Host.Now())
		a.debt = max(0, a.debt-float64(len(lease.blocks)))
		ls.cancel(l, lease)
	}
	l.shelf, l.leases = nil, nil
	ls.OnEnd(l)
}

// Deduct takes pairs that were claimed out of the stock.
func (ls *Lanes) Deduct(l *Lane, b *Block, pairs int) {
	b.left -= pairs
	ls.count(l, -pairs)
	ls.claimed.Add(ls.Host.Now(), float64(pairs))
}

// Use is Deduct for pairs that are to sign. The block is not erased before [Block.LetGo].
func (ls *Lanes) Use(l *Lane, b *Block, pairs int) {
	ls.Deduct(l, b, pairs)
	l.claimed.Add(ls.Host.Now(), float64(pairs))
	b.holds++
}

// retire burns what is left of a block.
func (ls *Lanes) retire(l *Lane, b *Block) {
	ls.Burned += uint64(b.left)
	ls.count(l, -b.left)
	b.left, b.retired = 0, true
	b.tidy()
}

func (ls *Lanes) count(l *Lane, pairs int) {
	l.stock += pairs
	ls.stock += pairs
	if l.young && l.stock >= ls.Stocked {
		l.young = false
		ls.version++
	}
}
