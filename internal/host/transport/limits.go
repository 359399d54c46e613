package transport

import (
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Timing. Silence is counted in ticks and not read off a clock, so a process
// that was paused does not blame its peers.
const (
	tick        = host.Rest / 2
	quietTicks  = 2  // without sending, before a keep-alive
	restTicks   = 20 // the same for an idle connection, while the link's urgent one shows that the path is sound
	silentTicks = 6  // without hearing, before the connection is given up

	// A new connection holds its frames back this long, to see whether datagrams pass.
	minDatagramWait = 150 * time.Millisecond
	maxDatagramWait = 3 * tick

	// lastWords is how long Close waits for peers to acknowledge what was sent before it.
	lastWords = 400 * time.Millisecond

	// A dialer gives a handshake minHandshake, and twice as long after each that ran out. With one limit,
	// a machine too busy to meet it would begin all its handshakes again and again, and finish none.
	minHandshake = 1500 * time.Millisecond
	maxHandshake = 6 * time.Second

	redialPause    = 100 * time.Millisecond
	redialEach     = 12 * time.Millisecond  // for each coordinator, is the most that it grows to
	shortLife      = 10 * time.Second       // of a link that was not worth its handshakes
	connectStagger = 200 * time.Millisecond // between SYNs; the kernel would wait a second, then two
	connectTimeout = time.Second
	complaintPause = 10 * time.Second // between log lines about refused handshakes
)

// Sizes.
const (
	maxBacklog    = 4 * wire.MaxMessage // bytes waiting for one connection
	maxInline     = 256 << 10           // bytes that a step's own goroutine will encrypt
	handOverBytes = 64 << 10            // of messages at once, from which the loop leaves them to a goroutine
	maxArrived    = 1 << 20             // bytes of decoded messages that wait for their step
	maxReady      = wire.MaxMessage     // bytes behind those, from which TCP is not read
	fewResults    = 16 << 10            // bytes of results that may go with urgent messages
	maxDrainReads = 256
	maxHello      = 1 << 10
	readBuffer    = 16 << 10 // one TLS record

	maxHandshakes   = 256 // in progress, unless the coordinators need more; one more ends the oldest
	maxIncarnations = 8   // of one identity, whose connections are accepted
)

// Pipes. Each carries about 6 Mbit/s under CUBIC at 70 ms and 0.1% loss, and 2 at 1%.
const (
	maxPipes    = 64
	pipesAtOnce = 16
	minPipes    = 4 // for them to be used
	// They are opened once TCP carries pipesFromBytes in a tick, on a path long enough for loss to matter.
	pipesFromBytes  = 16 << 10
	pipesFromTrip   = 2 * time.Millisecond
	pipesFromWindow = 4 << 10          // bytes in a round trip. One connection carries less at any loss, and many would overflow a short queue.
	pipesFromProbes = 3                // in a tick; a peer that was only paused causes one each way
	pipePause       = 10 * time.Second // between tries
	morePipesPause  = time.Second      // between lots, while those that are open hold packets back
	pipeIdleTicks   = 40               // unused beside UDP, before they are closed
)

// maxKeptBacklog is the largest buffer that a connection keeps between writes. The
// urgent one holds a flooded coordinator's batches, or it would be grown again for each.
var maxKeptBacklog = [classes]int{Urgent: 2 << 20, Bulk: 512 << 10, Results: 512 << 10}
