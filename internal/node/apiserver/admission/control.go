// Package admission is what every connection and call to the public API passes, in
// any protocol. It knows who calls, and keeps all that they hold within the Limits.
package admission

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
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Control is what every connection and call passes, in any protocol. It knows who
// calls, and keeps all that they hold within the Limits.
//
// A connection starts in the lobby, and gets a place with its first call from a
// caller that has a share. When there is no room for a new connection, the one
// that has been longest in the lobby is closed. Places never fill the room.
//
// When a caller has no place left for a call, one of its own connections that only
// stands by goes back to the lobby.
type Control struct {
	*callers
	// Refused must be set before the first call, or be nil.
	Refused *service.Tally

	handshakes bool // a refusal costs one

	turns sync.Map // by turnsKey, a channel with room for TurnsAtOnce

	mu         sync.Mutex
	room       int // for connections, in bytes
	least      int // that one costs, so that descriptors last as long as bytes
	conns      map[*Conn]struct{}
	lobby      list.List                   // of *conn, in the order in which they may be closed
	evicted    []*Conn                     // and not yet closed
	standbys   map[ident.Client]*list.List // of *conn, the oldest first
	turnedAway map[netip.Addr]time.Time
	returnAt   time.Time // from when the next of those may enter
	places     admit.Pool
	reading    admit.Pool // input that has not been decoded
	hoarders   list.List  // of *pass: the streams that hold some of that, the longest stuck first
	leaving    int        // input of streams that have been evicted, and have yet to end
	working    admit.Pool // calls under way, and answers not yet sent
}

// Conn is the account of one connection.
type Conn struct {
	Socket  paced.Socket
	Link    *paced.Conn // is set before its first call
	from    netip.Addr
	calls   atomic.Int32
	streams atomic.Int32
	Shaking atomic.Bool  // it is in its handshake, and a shutdown must end that
	rank    atomic.Int32 // changed under Control's mutex
	used    atomic.Int32 // the highest rank that it has earned since the last sweep
	// Dismiss, if set, closes it to make room, and tells its peer. It must not wait.
	Dismiss atomic.Pointer[func()]

	// Control's mutex guards the rest.
	cost      int // zero once it has left
	share     ident.Client
	element   *list.Element // in the lobby, or among standbys
	safeUntil time.Time
	unused    int // sweeps in a row
}

// The ranks of connections.
const (
	inLobby    int32 = iota
	StandingBy       // it has a place, for a stream that has carried only pings
	AtWork
)

// New returns the admission of one coordinator. Under TLS, to refuse a connection costs a handshake.
func New(m *manifest.Manifest, own *secret.Coordinator, limits Limits, tls bool) *Control {
	ctl := &Control{callers: newCallers(m, own, limits.Memory), room: int(max(limits.Memory-ownMemory, limits.Memory/2) / 2), conns: map[*Conn]struct{}{}, turnedAway: map[netip.Addr]time.Time{}}
	ctl.handshakes, ctl.standbys = tls, map[ident.Client]*list.List{}
	ctl.least = ctl.room / max(limits.Connections, 1)
	ctl.places.Size = ctl.room
	ctl.reading.Size, ctl.working.Size = int(min(limits.Memory/8, maxReading)), int(min(limits.Memory/8, maxWorking))
	return ctl
}

// Enter returns nil if there is no room.
func (ctl *Control) Enter(socket paced.Socket) *Conn {
	now := time.Now()
	c := &Conn{Socket: socket, cost: max(HTTP2Cost, ctl.least), safeUntil: now.Add(grace)}
	if address, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
		c.from = address.AddrPort().Addr()
	}
	ctl.mu.Lock()
	defer ctl.unlock()
	if ctl.handshakes && now.Sub(ctl.turnedAway[c.from]) < spell {
		if now.Before(ctl.returnAt) {
			return nil
		}
		ctl.returnAt = now.Add(returnGap - min(now.Sub(ctl.returnAt), returnBurst*returnGap))
	}
	for ctl.room < c.cost {
		first := ctl.lobby.Front()
		if first == nil || now.Before(first.Value.(*Conn).safeUntil) {
			return nil
		}
		ctl.evict(first.Value.(*Conn), now)
	}
	ctl.room -= c.cost
	ctl.conns[c], c.element = struct{}{}, ctl.lobby.PushBack(c)
	return c
}

func (ctl *Control) evict(c *Conn, now time.Time) {
	ctl.evicted, ctl.turnedAway[c.from] = append(ctl.evicted, c), now
	ctl.forget(c)
}

// unlock closes the connections that have been evicted.
func (ctl *Control) unlock() {
	evicted := ctl.evicted
	ctl.evicted = nil
	ctl.mu.Unlock()
	for _, c := range evicted {
		if dismiss := c.Dismiss.Load(); dismiss != nil {
			(*dismiss)()
		} else {
			_ = c.Socket.Close()
		}
	}
}

// Reprieve begins a new connection's grace again, once it is its turn for a handshake. It may have
// waited long for that, and to close it now would waste the handshake and cut off its first call.
func (ctl *Control) Reprieve(c *Conn) {
	ctl.mu.Lock()
	defer ctl.mu.Unlock()
	if c.cost != 0 {
		c.safeUntil = time.Now().Add(grace)
		ctl.lobby.MoveToBack(c.element)
	}
}

// Reprice changes the cost of a connection, which has the memory already. If its caller's
// share cannot bear that it loses its place, and if the room cannot, the lobby makes way.
func (ctl *Control) Reprice(c *Conn, cost int) {
	ctl.mu.Lock()
	defer ctl.unlock()
	more := max(cost, ctl.least) - c.cost
	if c.cost == 0 || more == 0 {
		return
	}
	if c.rank.Load() != inLobby && !ctl.take(c.share, more, c) {
		ctl.move(c, inLobby)
	}
	for ctl.room, c.cost = ctl.room-more, c.cost+more; ctl.room < 0; {
		ctl.evict(ctl.lobby.Front().Value.(*Conn), time.Now()) // places never fill the room
	}
}

// take gives a caller room for a place, if need be that of its standbys but one.
func (ctl *Control) take(share ident.Client, cost int, but *Conn) bool {
	for !ctl.places.Take(share, cost) {
		oldest := ctl.standbysOf(share).Front()
		if oldest == nil || oldest.Value == but {
			return false
		}
		standby := oldest.Value.(*Conn)
		ctl.move(standby, inLobby)
		ctl.lobby.MoveToFront(standby.element)
	}
	return true
}

// standbysOf grows only with the clients that the parties have accepted.
func (ctl *Control) standbysOf(share ident.Client) *list.List {
	if ctl.standbys[share] == nil {
		ctl.standbys[share] = list.New()
	}
	return ctl.standbys[share]
}

// move changes a connection's rank. One that leaves the lobby has taken its place already.
func (ctl *Control) move(c *Conn, to int32) {
	from := c.rank.Swap(to)
	switch from {
	case inLobby:
		ctl.lobby.Remove(c.element)
	case StandingBy:
		ctl.standbysOf(c.share).Remove(c.element)
	}
	switch to {
	case inLobby:
		if c.element = ctl.lobby.PushBack(c); from != inLobby {
			ctl.places.Give(c.share, c.cost)
		}
	case StandingBy:
		c.element = ctl.standbysOf(c.share).PushBack(c)
	}
}

// Leave closes a connection. It may be called more than once.
func (ctl *Control) Leave(c *Conn) {
	_ = c.Socket.Close()
	ctl.mu.Lock()
	defer ctl.mu.Unlock()
	ctl.forget(c)
}

func (ctl *Control) forget(c *Conn) {
	if c.cost == 0 {
		return
	}
	ctl.move(c, inLobby)
	ctl.lobby.Remove(c.element)
	ctl.room, c.cost = ctl.room+c.cost, 0
	delete(ctl.conns, c)
}

// place reports whether a caller may use a connection, to work or to stand by.
func (ctl *Control) place(c *Conn, share ident.Client, rank int32) bool {
	if share == admit.Strangers {
		return true
	}
	if c.used.Load() < rank {
		c.used.Store(rank)
	}
	if c.rank.Load() >= rank {
		return true
	}
	ctl.mu.Lock()
	defer ctl.mu.Unlock()
	switch held := c.rank.Load(); {
	case c.cost == 0: // it is being closed, so the call could not be answered
		return false
	case held >= rank: // it has been placed meanwhile
	case held == StandingBy:
		ctl.move(c, rank)
	case rank == AtWork && ctl.take(share, c.cost, nil), rank == StandingBy && ctl.places.Take(share, c.cost):
		c.share = share
		ctl.move(c, rank)
	case ctl.standbysOf(share).Len() > 0: // it stays in the lobby, and will have a place if it has a call
	default:
		ctl.turnedAway[c.from] = time.Now()
		// Only once, or a client that kept calling would hold the head of the lobby.
		if soon := time.Now().Add(refusedGrace); soon.Before(c.safeUntil) {
			c.safeUntil = soon
			ctl.lobby.MoveToFront(c.element)
		}
		return false
	}
	return true
}

// Sweep lowers each connection to the rank that it has lately earned.
func (ctl *Control) Sweep() {
	ctl.mu.Lock()
	defer ctl.mu.Unlock()
	maps.DeleteFunc(ctl.turnedAway, func(_ netip.Addr, at time.Time) bool { return time.Since(at) > spell })
	for c := range ctl.conns {
		earned, streams := c.used.Swap(inLobby), c.streams.Load()
		if c.calls.Load() > streams {
			earned = AtWork
		}
		if c.unused++; earned != inLobby {
			c.unused = 0
		}
		switch rank := c.rank.Load(); {
		case rank != inLobby && c.unused >= lapse:
			ctl.move(c, inLobby)
		case rank == AtWork && earned != AtWork && streams > 0:
			ctl.move(c, StandingBy)
		}
	}
}

// All returns every connection.
func (ctl *Control) All() []*Conn {
	ctl.mu.Lock()
	defer ctl.mu.Unlock()
	return slices.Collect(maps.Keys(ctl.conns))
}
