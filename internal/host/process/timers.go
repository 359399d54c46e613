package process

import (
	"cmp"
	"container/heap"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/loop"
)

// A machine that sets no timer for soon has put off even its tick, and the process may doze.
const soon = 2 * host.Phase

// timers share one alarm, so that those due together cost one wake-up and run
// in the order of their deadlines.
type timers struct {
	alarm   *loop.Alarm
	fire    func() // fireTimers, bound once
	pending timerHeap
	made    uint64
	vigil   loop.Vigil // from when one is set for soon, until none is
}

type timer struct {
	due    time.Duration
	number uint64
	fire   func()
}

// After implements host.Host.
func (p *Process) After(d time.Duration, f func()) {
	t := &p.timers
	if t.made++; d < soon {
		t.vigil.Keep(true)
	}
	heap.Push(&t.pending, &timer{due: p.now + d, number: t.made, fire: f})
	if t.pending[0].number == t.made {
		p.setAlarm()
	}
}

// fireTimers leaves timers that are set meanwhile for a later turn, so that one
// which keeps setting itself cannot shut out other events.
func (p *Process) fireTimers() {
	t := &p.timers
	last := t.made
	for len(t.pending) > 0 && t.pending[0].due <= p.now && t.pending[0].number <= last {
		heap.Pop(&t.pending).(*timer).fire()
	}
	if len(t.pending) > 0 {
		p.setAlarm()
	}
	if len(t.pending) == 0 || t.pending[0].due-p.now >= soon {
		t.vigil.Keep(false)
	}
}

func (p *Process) setAlarm() { p.timers.alarm.Set(p.timers.pending[0].due) }

type timerHeap []*timer

func (h timerHeap) Len() int      { return len(h) }
func (h timerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(x any)   { *h = append(*h, x.(*timer)) }

func (h timerHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].due, h[j].due), cmp.Compare(h[i].number, h[j].number)) < 0
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}
