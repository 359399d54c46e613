package transport

import (
	"time"

	"keelway.example/oncesig/internal/protocol/wire"
)

// Timing. Silence is counted in ticks and not read off a clock, so a process
// that was paused does not blame its peers.
const (
	tick        = 250 * time.Millisecond
	quietTicks  = 2 // without sending, before a keep-alive
	silentTicks = 6 // without hearing, before the connection is given up

	// A new connection holds its frames back this long, to see whether datagrams pass.
	minDatagramWait = 150 * time.Millisecond
	maxDatagramWait = 3 * tick

	redialPause      = 100 * time.Millisecond
	connectStagger   = 200 * time.Millisecond // between SYNs; the kernel would wait a second, then two
	connectTimeout   = time.Second
	handshakeTimeout = 1500 * time.Millisecond
	complaintPause   = 10 * time.Second // between log lines about refused handshakes
)

// Sizes.
const (
	maxBacklog     = 4 * wire.MaxMessage // bytes waiting for one connection
	maxInline      = 256 << 10           // bytes that a step's own goroutine will encrypt
	handOverBytes  = 64 << 10            // of messages at once, from which a reader of datagrams runs no step
	maxUndelivered = wire.MaxMessage
	maxHello       = 1 << 10
	readBuffer     = 16 << 10 // one TLS record

	maxHandshakes  = 256 // in progress; one more ends the oldest
	maxPerIdentity = 16  // accepted connections, so eight incarnations
)

// maxKeptBacklog is the largest buffer that a connection keeps between writes. The
// urgent one holds a flooded coordinator's batches, or it would be grown again for each.
var maxKeptBacklog = [classes]int{urgent: 2 << 20, bulk: 512 << 10}
