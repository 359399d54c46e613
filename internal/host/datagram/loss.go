package datagram

import (
	"math"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

const (
	longMemory  = 1 << 14 // packets
	shortMemory = 5 * time.Second
	// A loss that is far above the usual one for suddenMemory is a change in the path, and the usual one is forgotten.
	suddenMemory = 150 * time.Millisecond
	// doubt is the loss that a link is charged with in advance, so that one which
	// has carried little starts with parity.
	doubt = 0.05

	// A resend costs a round trip. At referenceTrip, one group in 6,000 may need
	// one. Shorter paths may resend much more often, and longer ones less.
	referenceTrip = 70 * time.Millisecond
	referenceMiss = 1.0 / 6000
	// From doubtfulLoss, TCP is tried too.
	doubtfulLoss = 0.08
	// From severeLoss, it is tried even if the path seems full, once the window is all but shut.
	severeLoss = 0.2
	// From frequentLoss, even a short path needs parity: the loss of a last packet takes ackDelay to notice.
	frequentLoss = 0.03
)

// census counts the packets that never came.
type census struct {
	lost          uint32
	runs          uint16
	inRun         bool   // the last that was counted never came
	counted, mark uint64 // packets up to mark are counted next
	markedAt      time.Duration
	// patience is added to the time for which a packet is awaited, while some come after they were counted.
	patience time.Duration
}

// arrived notes a packet.
func (c *census) arrived(number uint64) {
	if number <= c.counted {
		c.patience = min(c.patience+congestion.ReorderTime/4, 2*congestion.ReorderTime)
	}
}

// update returns what it has newly counted.
func (c *census) update(now time.Duration, s *seen) (f fate) {
	if now-c.markedAt < congestion.ReorderTime+c.patience && s.newest-c.counted < replayWindow/2 {
		return f
	}
	f.packets = int(c.mark - c.counted)
	for number := c.counted + 1; number <= c.mark; number++ {
		tooOld := number+replayWindow <= s.newest
		lost := tooOld || !s.has(number)
		if lost && !c.inRun {
			f.runs++
		}
		c.inRun = lost
		if tooOld {
			last := min(c.mark, s.newest-replayWindow)
			f.lost += int(last - number)
			number = last
		}
		if lost {
			f.lost++
		}
	}
	*c = census{c.lost + uint32(f.lost), c.runs + uint16(f.runs), c.inRun, c.mark, s.newest, now, c.patience - c.patience/128}
	return f
}

// lossMeter measures one direction's loss, before any repair.
type lossMeter struct {
	long, short, sudden congestion.Tally
	at                  time.Duration
}

func (m *lossMeter) add(now time.Duration, packets, lost int) {
	m.long.Add(max(0, 1-float64(packets)/longMemory), packets, lost)
	m.short.Add(max(0, 1-float64(now-m.at)/float64(shortMemory)), packets, lost)
	m.sudden.Add(max(0, 1-float64(now-m.at)/float64(suddenMemory)), packets, lost)
	if usual := m.recent() * m.sudden.Packets; m.sudden.Lost > 2*usual+4*math.Sqrt(usual)+4 {
		m.short = m.sudden
	}
	m.at = now
}

// recent is the share of packets lost in the last few seconds.
func (m *lossMeter) recent() float64 { return min(1, m.short.Lost/max(m.short.Packets, 100)) }

// above reports whether more than a share was lately lost, by more than chance.
func (m *lossMeter) above(share float64) bool {
	expected := share * m.short.Packets
	return m.short.Lost > expected+2*math.Sqrt(expected)+1
}

// expected rises as soon as loss begins, and falls slowly.
func (m *lossMeter) expected() float64 {
	return max((m.long.Lost+doubt)/(m.long.Packets+10), (m.short.Lost-1)/(m.short.Packets+10))
}

// parityFor is the fewest parity shards that make a resend rare enough.
func parityFor(data int, loss float64, roundTrip time.Duration) int {
	if loss >= frequentLoss {
		roundTrip = max(roundTrip, ackDelay)
	}
	shortness := float64(referenceTrip) / float64(max(roundTrip, time.Microsecond))
	allowed := referenceMiss * shortness * shortness
	if loss*float64(data) <= allowed {
		return 0
	}
	// The group is complete after exactly data+parity shards with a negative binomial chance.
	chance := math.Pow(1-loss, float64(data))
	parity := 0
	for miss := 1 - chance; miss > allowed && parity < maxParity; miss -= chance {
		chance *= loss * float64(data+parity) / float64(parity+1)
		parity++
	}
	return parity
}
