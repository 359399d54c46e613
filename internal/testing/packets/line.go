package packets

import (
	"container/heap"
	"time"
)

// flight is a packet on its way.
type flight struct {
	due    time.Duration
	serial uint64
	packet []byte
}

// line holds packets until they are due. Those that are due together keep their order.
type line struct {
	flights []*flight
	spare   []*flight
	serial  uint64
}

func (l *line) add(due time.Duration, packet []byte) {
	var f *flight
	if last := len(l.spare) - 1; last >= 0 {
		f, l.spare = l.spare[last], l.spare[:last]
	} else {
		f = new(flight)
	}
	l.serial++
	*f = flight{due, l.serial, append(f.packet[:0], packet...)}
	heap.Push(l, f)
}

// take returns the next packet that is due, which is good until the next add, or else nil.
func (l *line) take(now time.Duration) *flight {
	if len(l.flights) == 0 || l.flights[0].due > now {
		return nil
	}
	heap.Pop(l)
	return l.spare[len(l.spare)-1]
}

// wait is the time until the next packet is due, up to a limit.
func (l *line) wait(now, limit time.Duration) time.Duration {
	if len(l.flights) == 0 {
		return limit
	}
	return min(max(l.flights[0].due-now, 0), limit)
}

func (l *line) Len() int      { return len(l.flights) }
func (l *line) Swap(i, j int) { l.flights[i], l.flights[j] = l.flights[j], l.flights[i] }

func (l *line) Less(i, j int) bool {
	a, b := l.flights[i], l.flights[j]
	return a.due < b.due || a.due == b.due && a.serial < b.serial
}

func (l *line) Push(x any) {
	f, _ := x.(*flight)
	l.flights = append(l.flights, f)
}

func (l *line) Pop() any {
	last := len(l.flights) - 1
	l.spare, l.flights = append(l.spare, l.flights[last]), l.flights[:last]
	return nil
}
