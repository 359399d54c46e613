// Package lane is a party's side of signing: it forms lanes with its peers,
// keeps their stock of nonces, leases the stock to coordinators, and releases
// shares for spends that every member has witnessed (rules 7 to 11).
package lane

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Authorizer is the rest of the party, as a spend needs it.
type Authorizer interface {
	requests.Stater
	// Serving reports whether this party may witness a spend on the lane now.
	Serving(lane *ident.Panel) bool
	// Share is this party's share of a key, or nil.
	Share(key ident.Key) *keys.Share
	// Vet checks one request, which signer is to sign, against approval and policy
	// (rule 16). The share is what Share gave. Without ok, the verdict says why not.
	Vet(s *wire.Subject, share *keys.Share, signer ident.Key, digest ident.Digest, tag ident.Tag) (verdict wire.Verdict, ok bool)
}

// Config is what lanes are built from.
type Config struct {
	Host        host.Host
	Incarnation *safety.Incarnation
	Threshold   int
	Binding     frost.Binding
	Book        *requests.Book
	Journal     *journal.Journal
	Authorizer  Authorizer
	// BlockSize is the least size of a block in this party's lanes.
	BlockSize int
	// Stocked is the pairs that a new lane must reach before it is fit to carry load.
	Stocked int
	// OffloadRate is the load, in pairs a second, from which hashing and shares are jobs too.
	OffloadRate float64
}

// Totals count work since the start.
type Totals struct{ Spends, Shares, Burned uint64 }

// Lanes is every lane that one incarnation sits in.
type Lanes struct {
	Config
	Totals Totals

	self        ident.Peer
	pending     []*pendingLane // by rising set of parties
	byID        map[ident.PanelID]*Lane
	version     uint64
	accounts    map[uint16]*account
	flying      []*spend // oldest first
	gathering   gathering
	syncing     []*spend // whose receipts wait for the disk, oldest first
	unpublished unpublished
	stock       int

	diskDelay presence.Fading // until its receipts leave
	syncDelay presence.Fading
	workDelay presence.Fading
	claimed   presence.Fading
}

// Lane is one panel of signers, with this party's stock for it.
type Lane struct {
	seat    *safety.Seat
	panel   ident.Panel
	self    int // index in the panel
	parties ident.PartySet
	pending *pendingLane

	shelf   []*Block // not leased, oldest first
	leases  []*lease
	stock   int // unclaimed pairs, leased or not
	coming  int // pairs being generated or drawn
	claimed presence.Fading
	usedAt  time.Duration
	young   bool // it has never held Config.Stocked

	spends  map[wire.Ticket]*spend
	orphans int // spends known only from receipts
	// straggling is finished spends for which a second receipt may yet come.
	straggling map[wire.Ticket]struct{}
}

// New returns an incarnation's lanes, of which there are none yet.
func New(cfg Config) *Lanes {
	return &Lanes{
		Config: cfg, self: cfg.Incarnation.Self(), byID: map[ident.PanelID]*Lane{}, accounts: map[uint16]*account{}, version: 1,
		unpublished: unpublished{byID: map[batchID]*halfSigned{}},
		// A slow disk is remembered for long, since only traffic can test it.
		diskDelay: presence.Fading{HalfLife: 15 * time.Second},
		syncDelay: presence.Fading{HalfLife: 15 * time.Second},
		workDelay: presence.Fading{HalfLife: 300 * time.Millisecond},
		claimed:   presence.Fading{HalfLife: 2 * time.Second},
	}
}

// ID is the lane's panel ID.
func (l *Lane) ID() ident.PanelID { return l.seat.ID() }

// BlockSize is the size of the blocks that the lane must be given.
func (l *Lane) BlockSize() int { return l.pending.blockSize }

// Ended reports whether the lane is gone for good.
func (l *Lane) Ended() bool { return l.seat.Dropped() }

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
		list.Panels = append(list.Panels, l.panel)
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

// Delay is how long a spend should take to get through this party.
func (ls *Lanes) Delay() time.Duration {
	now := ls.Host.Now()
	delay := time.Duration(max(ls.diskDelay.Value(now), ls.workDelay.Value(now)))
	return max(delay, ls.waiting(func(s *spend) bool { return !s.receipted || unprepared(s) }))
}

// DiskDelay is how long a claim should take to be synced.
func (ls *Lanes) DiskDelay() time.Duration {
	unsynced := ls.waiting(func(s *spend) bool { return s.receipted && s.lengths[s.lane.self] == 0 })
	return max(time.Duration(ls.syncDelay.Value(ls.Host.Now())), unsynced)
}

// waiting is the age of the oldest spend that is stuck in some stage.
func (ls *Lanes) waiting(stuck func(*spend) bool) time.Duration {
	for _, s := range ls.flying {
		if s.batch != nil && stuck(s) {
			return ls.Host.Now() - s.startedAt
		}
	}
	return 0
}

// Idle reports whether no spend is under way, and none has come for a while.
func (ls *Lanes) Idle(quiet time.Duration) bool {
	for l := range ls.all {
		if l.usedAt != 0 && ls.Host.Now()-l.usedAt < quiet {
			return false
		}
	}
	return !slices.ContainsFunc(ls.flying, func(s *spend) bool { return s.batch != nil })
}

// Tick gives up on stuck spends and serves leases whose quota has come back.
func (ls *Lanes) Tick() {
	ls.unpublished.expire(ls.Host.Now())
	for len(ls.flying) > 0 && (ls.flying[0].over || ls.Host.Now()-ls.flying[0].startedAt > spendLife) {
		ls.abort(ls.flying[0], wire.FaultReceipts)
		ls.flying[0], ls.flying = nil, ls.flying[1:]
	}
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
		seat: c.seat, panel: panel, self: panel.Index(ls.self), parties: panel.Parties(), pending: c, young: true,
		spends: map[wire.Ticket]*spend{}, straggling: map[wire.Ticket]struct{}{},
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
		a := ls.accountOf(lease.holder)
		a.debt = max(0, a.debt-float64(len(lease.blocks)))
		ls.cancel(l, lease)
	}
	l.shelf, l.leases = nil, nil
	for _, s := range ls.flying {
		if s.lane == l {
			ls.abort(s, wire.FaultLane)
		}
	}
}

// retire burns what is left of a block.
func (ls *Lanes) retire(l *Lane, b *Block) {
	ls.Totals.Burned += uint64(b.left)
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
