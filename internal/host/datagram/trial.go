package datagram

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

const (
	trialProbes = 40
	probeGap    = 20 * time.Millisecond
	// deadProbes is how many in a row must pass by TCP and not by UDP, for UDP to count as shut.
	deadProbes = 6
	// UDP is left if it misses leaveAt of a trial's probes and TCP misses a quarter as many.
	// It is taken again if it misses returnAt or fewer, or no more than TCP.
	leaveAt  = 8
	returnAt = 4
)

// trial compares the two ways, by sending a probe on each at the same moments.
// Whatever delays both, such as a busy peer, favours neither. Probes start once
// the peer has answered a first ask, so it is awake and has emptied its socket.
type trial struct {
	first    uint64 // that ask; zero between trials
	awake    bool
	sentAt   []time.Duration
	udp, tcp []time.Duration            // the round trips of the probes that came back
	twins    [trialProbes]time.Duration // the same for UDP by probe, or zero
	echoed   time.Duration              // when the newest that came back by UDP was sent
}

func (t *trial) underWay() bool { return t.first != 0 }
func (t *trial) end()           { t.first = 0 }

func (t *trial) begin(ask uint64) {
	*t = trial{first: ask, sentAt: t.sentAt[:0], udp: t.udp[:0], tcp: t.tcp[:0]}
}

// probeDue reports whether a pair of probes is to be sent now, and if so counts it as sent.
func (t *trial) probeDue(now time.Duration) bool {
	n := len(t.sentAt)
	due := t.awake && n < trialProbes && (n == 0 || now >= t.sentAt[n-1]+probeGap)
	if due {
		t.sentAt = append(t.sentAt, now)
	}
	return due
}

// next is the time of the next probe, or of the verdict.
func (t *trial) next(trip *congestion.Trip) time.Duration {
	switch n := len(t.sentAt); n {
	case 0:
		return Never
	case trialProbes:
		return t.sentAt[n-1] + trip.Overdue() + probeGap
	default:
		return t.sentAt[n-1] + probeGap
	}
}

// answered takes in the answer to an ask. Answers come in order.
func (t *trial) answered(now time.Duration, number uint64) {
	switch n := len(t.tcp); {
	case !t.underWay():
	case number == t.first:
		t.awake = true
	case n < len(t.sentAt) && number == t.first+1+uint64(n):
		t.tcp = append(t.tcp, now-t.sentAt[n])
	}
}

// ponged takes in the echo of a ping that was sent at some time.
func (t *trial) ponged(now, sentAt time.Duration) {
	probe := slices.Index(t.sentAt, sentAt)
	if t.underWay() && len(t.udp) < len(t.sentAt) && probe >= 0 {
		t.twins[probe] = now - sentAt
		t.udp, t.echoed = append(t.udp, now-sentAt), max(t.echoed, sentAt)
	}
}

// udpIsDead is told when UDP was last seen to carry data.
func (t *trial) udpIsDead(gainedAt time.Duration) bool {
	n := len(t.tcp)
	return n >= deadProbes && t.sentAt[n-deadProbes] > max(t.echoed, gainedAt)
}

// nineInTen is the time within which nine in ten of some round trips ended.
func nineInTen(trips []time.Duration) time.Duration {
	if len(trips) == 0 {
		return Never
	}
	return slices.Sorted(slices.Values(trips))[(len(trips)-1)*9/10]
}

func muchLater(trip, other time.Duration) bool { return trip > other+max(other/2, probeGap/2) }

// overtaken counts the probes by TCP that came much later than their twins. A pause
// makes long trips usual, and would otherwise hide TCP's losses but not UDP's.
func (t *trial) overtaken() (n int) {
	for i, trip := range t.tcp {
		if t.twins[i] > 0 && muchLater(trip, t.twins[i]) {
			n++
		}
	}
	return n
}

// better is the way to take after a whole trial. A probe is missed if it came much later than is
// usual on the quicker way. Against the one quickest probe, jitter would have both ways miss nearly all.
func (t *trial) better(current way) way {
	usual := min(nineInTen(t.udp), nineInTen(t.tcp))
	if usual == Never {
		return current
	}
	missed := func(trips []time.Duration) int {
		n := trialProbes
		for _, trip := range trips {
			if !muchLater(trip, usual) {
				n--
			}
		}
		return n
	}
	switch udp, tcp := missed(t.udp), max(missed(t.tcp), t.overtaken()); {
	case udp >= leaveAt && 4*tcp <= udp:
		return overTCP
	case udp <= returnAt || udp <= tcp && udp < trialProbes*3/4:
		return overUDP
	}
	return current
}
