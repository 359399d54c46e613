package datagram

import (
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/congestion"
)

// Sizes of a datagram's payload, in bytes. Each leaves room for IPv6 and UDP in
// a common MTU: the least that IPv6 allows, a tunnel, Ethernet, jumbo frames, and
// a virtual network or loopback.
var probeSizes = [...]int{1232, 1372, 1452, 8848, 59900}

const (
	// MaxRun is the most that one call of a Sink is given, and so the largest datagram.
	MaxRun = 65000

	groupBytes = 48 << 10 // of the stream in one group, unless datagrams are larger
	maxData    = 48       // shards in a group
	maxParity  = 16
	lossyData  = 16 // shards in a group under heavy loss, which maxParity can still cover
	// pipeSize is a packet that fills three TCP segments.
	pipeSize = 4200
	// A group with parity is cut into pipeShards or more for pipes, unless they would have under leastPipeShard bytes.
	pipeShards, leastPipeShard = 4, 800
	// maxReady is the bytes of messages that may wait for their taker. More shards are dropped, and so resent.
	maxReady = 2 * MaxFrame
	maxGroup = 512 << 10 // bytes of all its shards
	maxSpan  = 4096      // groups between the oldest that is incomplete and the newest
	maxHeld  = 2 * congestion.MaxWindow
	maxGaps  = 100 // in one report
	maxPongs = 2 * len(probeSizes)
)

// Timing.
const (
	ackDelay = congestion.AckDelay
	// An acknowledgement falls due on ackGrid, when the process wakes anyway. That is late enough for the next batch to carry it.
	ackGrid = host.Phase / 2
	// gapDelay is how long a gap may wait for parity or a late packet before it is reported.
	gapDelay = 3 * time.Millisecond
	// maxNudgePause bounds the backoff while nothing is acknowledged.
	maxNudgePause = 250 * time.Millisecond

	// tlsNudgePause is for packets that TLS carries, and does not lose.
	tlsNudgePause = time.Second
	// For settleTime after a fallback to TCP, what is reported lost was sent by UDP.
	settleTime = 400 * time.Millisecond

	minPingPause = 50 * time.Millisecond
	maxPingPause = 2 * time.Second
	probeRounds  = 3

	// minStall is the least time without progress that casts doubt on datagrams.
	minStall = 250 * time.Millisecond
	// staleAfter is how long pings go unanswered before another port is tried.
	staleAfter    = 4 * time.Second
	minTrialPause = time.Second
	maxTrialPause = 16 * time.Second
	// After a fallback datagrams rest, twice as long each time, unless they had worked for maxRest.
	minRest = 500 * time.Millisecond
	maxRest = time.Minute

	// Never is the deadline of a session that waits for nothing.
	Never = time.Duration(1<<63 - 1)
)
