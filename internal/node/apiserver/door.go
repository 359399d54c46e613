package apiserver

import (
	"container/list"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/node/paced"
)

// door is what every connection and call passes, in any protocol. It knows who
// calls, and keeps all that they hold within the Limits.
//
// A connection starts in the lobby, and gets a seat with its first call from a
// caller that has a share. When there is no room for a new connection, the one
// that has been longest in the lobby is closed. Seats never fill the room.
//
// When a caller has no seat left for a call, one of its own connections that only
// stands by goes back to the lobby.
type door struct {
	*callers
	handshakes bool // a refusal costs one

	mu         sync.Mutex
	room       int // for connections, in bytes
	least      int // that one costs, so that descriptors last as long as bytes
	conns      map[*conn]struct{}
	lobby      list.List                   // of *conn, in the order in which they may be closed
	evicted    []*conn                     // and not yet closed
	standbys   map[ident.Client]*list.List // of *conn, the oldest first
	turnedAway map[netip.Addr]time.Time
	returnAt   time.Time // from when the next of those may enter
	seats      admit.Pool
	reading    admit.Pool // input that has not been decoded
	hoarders   list.List  // of *pass: the streams that hold some of that, the longest stuck first
	working    admit.Pool // calls under way, and answers not yet sent
}

// conn is the door's account of one connection.
type conn struct {
	socket  paced.Socket
	wake    func() // asks for a turn
	from    netip.Addr
	calls   atomic.Int32
	streams atomic.Int32
	shaking atomic.Bool  // it is in its handshake, and a shutdown must end that
	rank    atomic.Int32 // changed under the door's mutex
	used    atomic.Int32 // the highest rank that it has earned since the last sweep

	// The door's mutex guards the rest.
	cost      int // zero once it has left
	share     ident.Client
	place     *list.Element // in the lobby, or among standbys
	safeUntil time.Time
	unused    int // sweeps in a row
}

// The ranks of connections.
const (
	inLobby    int32 = iota
	standingBy       // it has a seat, for a stream that has carried only pings
	atWork
)

func newDoor(cfg Config, limits Limits) *door {
	d := &door{callers: newCallers(cfg), room: int(max(limits.Memory-ownMemory, limits.Memory/2) / 2), conns: map[*conn]struct{}{}, turnedAway: map[netip.Addr]time.Time{}}
	d.handshakes, d.standbys = cfg.TLS != nil, map[ident.Client]*list.List{}
	d.least = d.room / max(limits.Connections, 1)
	d.seats.Size = d.room
	d.reading.Size, d.working.Size = int(min(limits.Memory/8, maxReading)), int(min(limits.Memory/8, maxWorking))
	return d
}

// enter returns nil if there is no room.
func (d *door) enter(socket paced.Socket) *conn {
	now := time.Now()
	c := &conn{socket: socket, cost: max(http2Cost, d.least), safeUntil: now.Add(grace)}
	if address, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
		c.from = address.AddrPort().Addr()
	}
	d.mu.Lock()
	defer d.unlock()
	if d.handshakes && now.Sub(d.turnedAway[c.from]) < spell {
		if now.Before(d.returnAt) {
			return nil
		}
		d.returnAt = now.Add(returnGap - min(now.Sub(d.returnAt), returnBurst*returnGap))
	}
	for d.room < c.cost {
		first := d.lobby.Front()
		if first == nil || now.Before(first.Value.(*conn).safeUntil) {
			return nil
		}
		d.evict(first.Value.(*conn), now)
	}
	d.room -= c.cost
	d.conns[c], c.place = struct{}{}, d.lobby.PushBack(c)
	return c
}

func (d *door) evict(c *conn, now time.Time) {
	d.evicted, d.turnedAway[c.from] = append(d.evicted, c), now
	d.forget(c)
}

// unlock closes the connections that have been evicted.
func (d *door) unlock() {
	evicted := d.evicted
	d.evicted = nil
	d.mu.Unlock()
	for _, c := range evicted {
		_ = c.socket.Close()
	}
}

// reprice changes the cost of a connection, which has the memory already. If its caller's
// share cannot bear that it loses its seat, and if the room cannot, the lobby makes way.
func (d *door) reprice(c *conn, cost int) {
	d.mu.Lock()
	defer d.unlock()
	more := max(cost, d.least) - c.cost
	if c.cost == 0 || more == 0 {
		return
	}
	if c.rank.Load() != inLobby && !d.take(c.share, more, c) {
		d.move(c, inLobby)
	}
	for d.room, c.cost = d.room-more, c.cost+more; d.room < 0; {
		d.evict(d.lobby.Front().Value.(*conn), time.Now()) // seats never fill the room
	}
}

// take gives a caller room for a seat, if need be that of its standbys but one.
func (d *door) take(share ident.Client, cost int, but *conn) bool {
	for !d.seats.Take(share, cost) {
		oldest := d.standbysOf(share).Front()
		if oldest == nil || oldest.Value == but {
			return false
		}
		standby := oldest.Value.(*conn)
		d.move(standby, inLobby)
		d.lobby.MoveToFront(standby.place)
	}
	return true
}

// standbysOf grows only with the clients that the parties have accepted.
func (d *door) standbysOf(share ident.Client) *list.List {
	if d.standbys[share] == nil {
		d.standbys[share] = list.New()
	}
	return d.standbys[share]
}

// move changes a connection's rank. One that leaves the lobby has taken its seat already.
func (d *door) move(c *conn, to int32) {
	from := c.rank.Swap(to)
	switch from {
	case inLobby:
		d.lobby.Remove(c.place)
	case standingBy:
		d.standbysOf(c.share).Remove(c.place)
	}
	switch to {
	case inLobby:
		if c.place = d.lobby.PushBack(c); from != inLobby {
			d.seats.Give(c.share, c.cost)
		}
	case standingBy:
		c.place = d.standbysOf(c.share).PushBack(c)
	}
}

// leave closes a connection. It may be called more than once.
func (d *door) leave(c *conn) {
	_ = c.socket.Close()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget(c)
}

func (d *door) forget(c *conn) {
	if c.cost == 0 {
		return
	}
	d.move(c, inLobby)
	d.lobby.Remove(c.place)
	d.room, c.cost = d.room+c.cost, 0
	delete(d.conns, c)
}

// seat reports whether a caller may use a connection, to work or to stand by.
func (d *door) seat(c *conn, share ident.Client, rank int32) bool {
	if share == admit.Strangers {
		return true
	}
	if c.used.Load() < rank {
		c.used.Store(rank)
	}
	if c.rank.Load() >= rank {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch held := c.rank.Load(); {
	case c.cost == 0 || held >= rank: // it has been closed meanwhile, or seated
	case held == standingBy:
		d.move(c, rank)
	case rank == atWork && d.take(share, c.cost, nil), rank == standingBy && d.seats.Take(share, c.cost):
		c.share = share
		d.move(c, rank)
	case d.standbysOf(share).Len() > 0: // it stays in the lobby, and will have a seat if it has a call
	default:
		d.turnedAway[c.from] = time.Now()
		// Only once, or a client that kept calling would hold the head of the lobby.
		if soon := time.Now().Add(refusedGrace); soon.Before(c.safeUntil) {
			c.safeUntil = soon
			d.lobby.MoveToFront(c.place)
		}
		return false
	}
	return true
}

// sweep lowers each connection to the rank that it has lately earned.
func (d *door) sweep() {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.turnedAway, func(_ netip.Addr, at time.Time) bool { return time.Since(at) > spell })
	for c := range d.conns {
		earned, streams := c.used.Swap(inLobby), c.streams.Load()
		if c.calls.Load() > streams {
			earned = atWork
		}
		if c.unused++; earned != inLobby {
			c.unused = 0
		}
		switch rank := c.rank.Load(); {
		case rank != inLobby && c.unused >= lapse:
			d.move(c, inLobby)
		case rank == atWork && earned != atWork && streams > 0:
			d.move(c, standingBy)
		}
	}
}

func (d *door) all() []*conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Keys(d.conns))
}
