package admission

import (
	"time"
)

// Deadlines.
const (
	// grace is how long a new connection has to show a caller before it may be
	// closed to make room, and refusedGrace how long a refused one has to hear so.
	grace        = time.Second
	refusedGrace = 100 * time.Millisecond
	// A stream that carries only pings from one sweep to the next is standing by. A connection
	// that carries nothing proven for a whole lapse of sweeps may be closed to make room.
	SweepPeriod, lapse = 2500 * time.Millisecond, 6
	// Callers that find no room come straight back, and their TLS handshakes would take the
	// cores. So addresses that were turned away in the last spell together get one in each returnGap,
	// and may save up returnBurst of those.
	spell, returnGap = 2 * time.Second, 4 * time.Millisecond
	returnBurst      = 1000
)

// What things cost in memory, as measured under TLS and rounded up for the collector's sake.
const (
	// A connection's cost includes one call at a time. It is light while each of its requests has
	// come at once, into a lightBuffer, and each reply has gone at once. A new one costs as HTTP/2 does.
	LightHTTP1Cost = 12 << 10
	LightHTTP2Cost = 48 << 10
	LightBuffer    = 6 << 10
	HTTP1Cost      = 32 << 10
	HTTP2Cost      = 80 << 10
	TunnelCost     = 2 * HTTP2Cost
	callCost       = 16 << 10
	// A call's cost includes this much input and output.
	FreeBytes = 4 << 10
)

// Limits are the resources that a Server shares out among its callers.
type Limits struct {
	// Memory is the size of the whole process. Connections get half of what the coordinator leaves,
	// input that is not yet decoded an eighth, calls under way an eighth, and labels a sixteenth.
	Memory int64
	// Connections is how many descriptors the API may use.
	Connections int
}

// streamsPart is the part of the room for input that other calls leave to their caller's streams.
const streamsPart = 8

// ownMemory is what a busy coordinator holds besides, mostly nonce commitments.
const ownMemory = 128 << 20

// DefaultLimits are for a Config that has none.
var DefaultLimits = Limits{Memory: 2 << 30, Connections: 1 << 14}

// More than these would serve nobody sooner: the parties take less than that at once.
const (
	maxReading = 128 << 20
	maxWorking = 256 << 20
)
