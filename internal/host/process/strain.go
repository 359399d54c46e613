package process

import (
	"reflect"
	"runtime"
	"strings"
	"time"

	"keelway.example/oncesig/internal/host"
)

// waitMemory is the time over which the steps' waits are averaged.
const waitMemory = 250 * time.Millisecond

// waits belongs to whoever has the turn.
type waits struct {
	at          time.Duration
	sum, weight float64 // fading
}

func (w *waits) add(now, wait time.Duration) {
	keep := max(0, 1-float64(now-w.at)/float64(waitMemory))
	w.at, w.sum, w.weight = now, w.sum*keep+float64(wait), w.weight*keep+1
}

// Wait implements host.Host.
func (p *Process) Wait() time.Duration { return time.Duration(p.waits.sum / max(p.waits.weight, 1)) }

// Totals count from the start of a process.
type Totals struct {
	Steps      uint64
	Busy, Wait time.Duration // running steps, and waiting for the turn
}

// Longest is the worst of its kind in some period.
type Longest struct {
	Took time.Duration
	code func()
}

// Name is that of the function that took so long.
func (l Longest) Name() string {
	name := runtime.FuncForPC(reflect.ValueOf(l.code).Pointer()).Name()
	return name[strings.LastIndexByte(name, '/')+1:]
}

func (l *Longest) note(took time.Duration, code func()) {
	if took > l.Took {
		*l = Longest{took, code}
	}
}

// Worst is what held a process up most, among what ended in some period.
type Worst struct {
	Step Longest
	Turn Longest // a step's wait for others
	Core Longest // a Sign job's wait for a core
	Disk Longest // an IO job
}

// strain is guarded by the process's mutex.
type strain struct {
	totals Totals
	worst  Worst
	began  time.Duration // the current step
}

func (s *strain) begin(now time.Duration) { s.began = now }

func (s *strain) stepped(st step, now time.Duration) {
	wait := max(0, s.began-st.due)
	s.totals = Totals{s.totals.Steps + 1, s.totals.Busy + now - s.began, s.totals.Wait + wait}
	s.worst.Step.note(now-s.began, st.run)
	s.worst.Turn.note(wait, st.run)
}

func (s *strain) worked(j job, began, now time.Duration) {
	switch j.class { //nolint:exhaustive // the others are meant to wait
	case host.IO:
		s.worst.Disk.note(now-began, j.run)
	case host.Sign, host.Brief:
		s.worst.Core.note(began-j.due, j.run)
	}
}

// Totals may be called by any goroutine.
func (p *Process) Totals() Totals {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.strain.totals
}

// TakeWorst covers the time since it was last called. Any goroutine may call it.
func (p *Process) TakeWorst() (worst Worst) {
	p.mu.Lock()
	defer p.mu.Unlock()
	worst, p.strain.worst = p.strain.worst, Worst{}
	return worst
}
