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

	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/host/paced"
	"keelway.example/oncesig/internal/protocol/ident"
)

// door is what every connection and call passes, in any protocol. It knows who
// calls, and keeps all that they hold within the Limits.
//
// A connection starts in the lobby, and gets a seat with its first call from a
// caller that has a share. When there is no room for a new connection, the one
// that has been longest in the lobby is closed. Seats never fill the room.
type door struct {
	*callers
	handshakes bool // a refusal costs one

	mu         sync.Mutex
	room       int // for connections, in bytes
	least      int // that one costs, so that descriptors last as long as bytes
	conns      map[*conn]struct{}
	lobby      list.List // of *conn, in the order in which they may be closed
	evicted    []*conn   // and not yet closed
	turnedAway map[netip.Addr]time.Time
	returnAt   time.Time // from when the next of those may enter
	seats      admit.Pool
	reading    admit.Pool // input that has not been decoded
	working    admit.Pool // calls under way, and answers not yet sent
}

// conn is the door's account of one connection.
type conn struct {
	socket  paced.Socket
	wake    func() // asks for a turn
	from    netip.Addr
	calls   atomic.Int32
	streams atomic.Int32
	shaking atomic.Bool // it is in its handshake, and a shutdown must end that
	seated  atomic.Bool
	used    atomic.Bool // by a proven call, since the last sweep

	// The door's mutex guards the rest.
	cost      int // zero once it has left
	share     ident.Client
	place     *list.Element // in the lobby
	safeUntil time.Time
}

func newDoor(cfg Config, limits Limits) *door {
	d := &door{callers: newCallers(cfg), room: int(max(limits.Memory-ownMemory, limits.Memory/2) / 2), conns: map[*conn]struct{}{}, turnedAway: map[netip.Addr]time.Time{}}
	d.handshakes = cfg.TLS != nil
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
	if c.seated.Load() && !d.seats.Take(c.share, more) {
		d.unseat(c)
	}
	for d.room, c.cost = d.room-more, c.cost+more; d.room < 0; {
		d.evict(d.lobby.Front().Value.(*conn), time.Now()) // seats never fill the room
	}
}

func (d *door) unseat(c *conn) {
	c.seated.Store(false)
	d.seats.Give(c.share, c.cost)
	c.place = d.lobby.PushBack(c)
}

// leave closes a connection. It may be called more than once.
func (d *door) leave(c *conn) {
	_ = c.socket.Close()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget(c)
}

func (d *door) forget(c *conn) {
	if c.seated.Swap(false) {
		d.seats.Give(c.share, c.cost)
	} else if c.place != nil {
		d.lobby.Remove(c.place)
	}
	d.room, c.cost, c.place = d.room+c.cost, 0, nil
	delete(d.conns, c)
}

// seat reports whether a caller may use a connection.
func (d *door) seat(c *conn, share ident.Client) bool {
	if share == admit.Strangers {
		return true
	}
	if c.used.Store(true); c.seated.Load() {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case c.place == nil: // it has been seated meanwhile, or closed
	case d.seats.Take(share, c.cost):
		d.lobby.Remove(c.place)
		c.share, c.place = share, nil
		c.seated.Store(true)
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

// sweep sends the connections that nobody has used since the last sweep back to the lobby.
func (d *door) sweep() {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.turnedAway)
	for c := range d.conns {
		if !c.used.Swap(false) && c.calls.Load() == c.streams.Load() && c.seated.Load() {
			d.unseat(c)
		}
	}
}

func (d *door) all() []*conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Keys(d.conns))
}
