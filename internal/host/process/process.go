// Package process is the real host.Host.
//
// Whichever goroutine has an event (the loop that reads datagrams and keeps time, a
// reader of TCP, a worker, an API handler) takes the machine's turn if that is
// free, and runs every step that waits. Then it lets go, and writes the messages
// that they sent. If the turn is taken it leaves its step behind, so no worker
// ever stands idle for the turn, and the turn never waits for a core.
package process

import (
	"crypto/rand"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/host/loop"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxTurn is how long a goroutine goes on to run steps that others have left meanwhile.
const maxTurn = 2 * time.Millisecond

// jobDelay is how long a job may wait for the steps behind its own, so that its worker need not be woken.
const jobDelay = 100 * time.Microsecond

// Process runs one machine.
type Process struct {
	log  *slog.Logger
	net  *transport.Network
	loop *loop.Loop

	mu      sync.Mutex // never held during a step
	taken   bool       // the machine's turn
	waiting []step
	stopped bool // changed only on the turn
	jobs    jobs
	strain  strain

	// These belong to whoever has the turn.
	now    time.Duration // when the current step began
	timers timers
	asked  []job // by the current step
	spare  []step
	waits  waits
}

type step struct {
	run  func()
	due  time.Duration // when it was asked for
	over chan struct{} // if somebody waits
}

var _ host.Host = (*Process)(nil)

// New returns a process that sends through net.
func New(net *transport.Network, log *slog.Logger) *Process {
	p := &Process{log: log, net: net}
	p.SetCores(runtime.GOMAXPROCS(0))
	p.loop = loop.New()
	p.timers.fire = p.fireTimers
	p.timers.alarm = p.loop.NewAlarm(func() { p.Post(p.timers.fire) })
	p.loop.Start((*rounds)(p))
	return p
}

// Loop implements transport.Turn.
func (p *Process) Loop() *loop.Loop { return p.loop }

// Leave implements transport.Turn.
func (p *Process) Leave(f func()) {
	now := p.Clock()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, step{run: f, due: now})
}

// Run implements transport.Turn.
func (p *Process) Run() {
	p.mu.Lock()
	p.takeTurn(nil)
}

// Step runs f on the machine's turn, perhaps on another goroutine, and waits for
// it. It must not be called from a step. After Stop it does nothing. A panic ends
// the process.
func (p *Process) Step(f func()) {
	if pending := p.Post(f); pending != nil {
		<-pending
	}
}

// Post is Step, except that if the turn is taken it returns at once, with a
// channel that is closed when f has run.
func (p *Process) Post(f func()) (pending <-chan struct{}) {
	p.mu.Lock()
	if !p.taken {
		p.waiting = append(p.waiting, step{run: f, due: p.Clock()})
		p.takeTurn(nil)
		return nil
	}
	over := make(chan struct{})
	p.waiting = append(p.waiting, step{f, p.Clock(), over})
	p.mu.Unlock()
	return over
}

// takeTurn runs the steps that wait, if the turn is free, and unlocks the mutex.
// If the caller is a worker, that is then the first to be given a job.
func (p *Process) takeTurn(caller *worker) {
	defer console.EndOnPanic()
	var outbox transport.Outbox
	for begun := p.Clock(); !p.taken && len(p.waiting) > 0; {
		if outbox = p.runSteps(); len(p.waiting) == 0 {
			break
		}
		if p.Clock()-begun > maxTurn { // the caller has work of its own to get back to
			go p.Run()
			break
		}
		p.wakeWorkers()
		outbox.Flush()
		outbox = transport.Outbox{}
		p.mu.Lock()
	}
	if caller == &p.jobs.lodger {
		p.jobs.lodge()
	} else if caller != nil {
		p.rest(caller)
	}
	p.wakeWorkers()
	outbox.Flush()
}

// runSteps takes the turn for the steps that wait now. It unlocks the mutex while they run.
func (p *Process) runSteps() transport.Outbox {
	steps := p.waiting
	p.taken, p.waiting = true, p.spare
	now := p.Clock()
	woken := now
	for _, s := range steps {
		if p.strain.begin(now); now-woken < jobDelay {
			p.mu.Unlock()
		} else {
			woken = now
			p.wakeWorkers()
		}
		if !p.stopped {
			p.now = max(p.now, now)
			p.waits.add(now, now-s.due)
			s.run()
		}
		if s.over != nil {
			close(s.over)
		}
		p.mu.Lock()
		now = p.Clock()
		p.strain.stepped(s, now)
		p.queueJobs(now)
	}
	clear(steps)
	p.taken, p.spare = false, steps[:0]
	return p.net.TakeOutbox()
}

// Stop runs no more steps, and waits for the jobs that have begun.
func (p *Process) Stop() {
	p.Step(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.stopped = true
		p.timers.vigil.Keep(false)
		p.jobs.stop()
	})
	p.loop.Close()
	p.jobs.workers.Wait()
}

// Now implements host.Host.
func (p *Process) Now() time.Duration { return p.now }

// Clock implements host.Host.
func (p *Process) Clock() time.Duration { return p.loop.Clock() }

// Random implements host.Host.
func (*Process) Random(b []byte) { rand.Read(b) }

// Send implements host.Host.
func (p *Process) Send(to ident.Peer, m wire.Message) { p.net.Send(to, m) }

// Path implements host.Host.
func (p *Process) Path(to ident.Peer) host.Path { return p.net.Path(to) }

// Log implements host.Host.
func (p *Process) Log() *slog.Logger { return p.log }
