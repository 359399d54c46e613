package lane

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

const (
	// restartPause is the least time between two generations of one pending lane.
	restartPause = 200 * time.Millisecond
	// maxRest is the longest that a troubled lane waits to be fully stocked.
	maxRest = time.Minute
)

// Member is an incarnation that this party is willing to share lanes with.
type Member struct {
	Peer ident.Peer
	// StockAt is when lanes with it may be fully stocked. It lies in the future
	// for a party that keeps failing (rule 15).
	StockAt time.Duration
	// Absent is set while it is out of reach but may come back. Its lanes keep
	// their stock, and get no more.
	Absent bool
}

// pendingLane is t incarnations that want a lane, and that want the next when it ends. Nobody leads: each offers a seat,
// and the offers of one generation make the panel.
type pendingLane struct {
	members    ident.Panel // seat numbers are zero until offered
	generation uint32
	blockSize  int // the largest that a member has asked for
	seat       *safety.Seat
	lane       *Lane // once every member has offered
	startedAt  time.Duration
	stockAt    time.Duration
	rest       time.Duration
	dormant    bool // a member is absent
}

func sameMembers(a, b *ident.Panel) bool {
	return slices.EqualFunc(a.Seats, b.Seats, func(x, y ident.Seat) bool {
		return x.Party == y.Party && x.Incarnation == y.Incarnation
	})
}

// SetMembers ends the lanes of incarnations that are not listed, and offers a
// seat for every lane that those listed could form with this party.
func (ls *Lanes) SetMembers(members []Member) {
	ls.pending = slices.DeleteFunc(ls.pending, func(c *pendingLane) bool {
		for i := range c.members.Seats {
			peer := c.members.Peer(i)
			if peer != ls.self && !slices.ContainsFunc(members, func(m Member) bool { return m.Peer == peer }) {
				ls.end(c)
				return true
			}
		}
		return false
	})
	ls.complete([]Member{{Peer: ls.self}}, members)
	// One order on every party, so that at a cold start all four members of a
	// lane stock it at the same time.
	slices.SortStableFunc(ls.pending, func(a, b *pendingLane) int { return cmp.Compare(a.members.Parties(), b.members.Parties()) })
}

// complete makes sure of a pending lane for each way to fill chosen up from rest.
func (ls *Lanes) complete(chosen, rest []Member) {
	if len(chosen) == ls.Threshold {
		ls.ensure(chosen)
		return
	}
	for i, m := range rest {
		if !slices.ContainsFunc(chosen, func(o Member) bool { return o.Peer.Party == m.Peer.Party }) {
			ls.complete(append(chosen, m), rest[i+1:])
		}
	}
}

func (ls *Lanes) ensure(members []Member) {
	c := &pendingLane{members: ident.Panel{Kind: ident.KindLane, Cell: ls.self.Cell}}
	for _, m := range members {
		c.members.Seats = append(c.members.Seats, ident.Seat{Party: m.Peer.Party, Incarnation: m.Peer.Incarnation})
		c.stockAt, c.dormant = max(c.stockAt, m.StockAt), c.dormant || m.Absent
	}
	slices.SortFunc(c.members.Seats, func(a, b ident.Seat) int { return cmp.Compare(a.Party, b.Party) })
	if known := ls.pendingOf(&c.members); known != nil {
		known.dormant = c.dormant
	} else if len(ls.pending) < wire.MaxLanes {
		ls.pending = append(ls.pending, c)
		ls.sit(c)
	}
}

func (ls *Lanes) pendingOf(members *ident.Panel) *pendingLane {
	for _, c := range ls.pending {
		if sameMembers(&c.members, members) {
			return c
		}
	}
	return nil
}

// sit opens this party's seat for the pending lane's present generation.
func (ls *Lanes) sit(c *pendingLane) {
	c.seat = ls.Incarnation.Seats().Open(ls.self, ident.KindLane)
	c.members.Seats = slices.Clone(c.members.Seats)
	for i := range c.members.Seats {
		c.members.Seats[i].Number = 0
	}
	c.members.Seats[c.members.Index(ls.self)].Number = c.seat.Number()
}

func (ls *Lanes) restart(c *pendingLane, generation uint32) {
	now := ls.Host.Now()
	if now-c.startedAt > 2*maxRest {
		c.rest = 0
	}
	c.stockAt = max(c.stockAt, now+c.rest)
	c.rest = min(2*c.rest+time.Second, maxRest)
	ls.end(c)
	c.generation, c.startedAt = generation, now
	ls.sit(c)
}

// Offers returns this party's offers for the lanes it would share with peer.
func (ls *Lanes) Offers(peer ident.Peer) *wire.Offers {
	m := &wire.Offers{BlockSize: ls.BlockSize}
	for _, c := range ls.pending {
		if c.members.Index(peer) >= 0 {
			m.Offers = append(m.Offers, wire.Offer{Members: c.members, Generation: c.generation})
		}
	}
	return m
}

// Offered takes a peer's offers. It reports whether this party has opened new
// seats, which its peers should hear of, and whether the sender lacks any.
func (ls *Lanes) Offered(from ident.Peer, m *wire.Offers) (changed, behind bool) {
	for _, offer := range m.Offers {
		c := ls.pendingOf(&offer.Members)
		if c == nil || c.members.Index(from) < 0 {
			continue
		}
		i := c.members.Index(from)
		number, known := offer.Members.Seats[i].Number, c.members.Seats[i].Number
		generation := offer.Generation
		if generation == c.generation && known != 0 && known != number {
			generation++ // the sender lost its seat, and its count with it
		}
		if generation > c.generation && (c.startedAt == 0 || ls.Host.Now()-c.startedAt >= restartPause) {
			ls.restart(c, generation)
			changed = true
		}
		behind = behind || offer.Generation < c.generation || offer.Members.Seats[c.members.Index(ls.self)].Number == 0
		if generation != c.generation || offer.Generation != generation || c.lane != nil {
			continue
		}
		c.members.Seats[i].Number, c.blockSize = number, max(c.blockSize, m.BlockSize, ls.BlockSize)
		unheard := slices.ContainsFunc(c.members.Seats, func(s ident.Seat) bool { return s.Number == 0 })
		if !unheard && ls.Incarnation.Seats().Join(ls.self, c.members) != nil {
			ls.begin(c)
		}
	}
	return changed, behind
}
