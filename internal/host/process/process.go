// Package process is the real host.Host.
//
// There is no event loop. Whichever goroutine has an event (a connection's
// reader, a worker, a timer, an API handler) takes the machine's turn if that is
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
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxTurn is how long a goroutine goes on to run steps that others have left meanwhile.
const maxTurn = 2 * time.Millisecond

// Process runs one machine.
type Process struct {
	log   *slog.Logger
	net   *transport.Network
	start time.Time

	mu      sync.Mutex // never held during a step
	taken   bool       // the machine's turn
	waiting []step
	stopped bool // changed only on the turn
	jobs    jobs

	// These belong to whoever has the turn.
	now    time.Duration // when the current step began
	timers timers
	asked  []job // by the current step
	spare  []step
	strain strain
}

type step struct {
	run  func()
	due  time.Duration // when it was asked for
	over chan struct{} // if somebody waits
}

var _ host.Host = (*Process)(nil)

// New returns a process that sends through net.
func New(net *transport.Network, log *slog.Logger) *Process {
	now := time.Now()
	p := &Process{log: log, net: net, start: now.Add(-time.Duration(now.UnixNano()) % host.Phase)}
	p.SetCores(runtime.GOMAXPROCS(0))
	p.timers.alarm, p.timers.stop = time.NewTimer(time.Hour), make(chan struct{})
	go p.keepTime()
	return p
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
	for begun := time.Now(); !p.taken && len(p.waiting) > 0; {
		if outbox = p.runSteps(); len(p.waiting) == 0 {
			break
		}
		if time.Since(begun) > maxTurn { // the caller has work of its own to get back to
			go func() {
				p.mu.Lock()
				p.takeTurn(nil)
			}()
			break
		}
		p.wakeWorkers()
		outbox.Flush()
		outbox = transport.Outbox{}
		p.mu.Lock()
	}
	if caller != nil {
		p.rest(caller)
	}
	p.wakeWorkers()
	outbox.Flush()
}

// runSteps takes the turn for the steps that wait now. It unlocks the mutex while they run.
func (p *Process) runSteps() transport.Outbox {
	steps := p.waiting
	p.taken, p.waiting = true, p.spare
	for i, s := range steps {
		if i == 0 {
			p.mu.Unlock()
		} else {
			p.wakeWorkers()
		}
		if !p.stopped {
			p.now = p.Clock()
			p.strain.waited(p.now, p.now-s.due)
			s.run()
		}
		if s.over != nil {
			close(s.over)
		}
		p.mu.Lock()
		p.queueJobs()
	}
	clear(steps)
	p.taken, p.spare = false, steps[:0]
	return p.net.TakeOutbox()
}

// Stop runs no more steps, and waits for the jobs that have begun.
func (p *Process) Stop() {
	p.Step(func() {
		close(p.timers.stop)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.stopped = true
		p.jobs.stop()
	})
	p.jobs.workers.Wait()
}

// Now implements host.Host.
func (p *Process) Now() time.Duration { return p.now }

// Clock is what Now would be in a step that began now. Any goroutine may call it.
func (p *Process) Clock() time.Duration { return time.Since(p.start) }

// Random implements host.Host.
func (*Process) Random(b []byte) { rand.Read(b) }

// Send implements host.Host.
func (p *Process) Send(to ident.Peer, m wire.Message) { p.net.Send(to, m) }

// Path implements host.Host.
func (p *Process) Path(to ident.Peer) host.Path { return p.net.Path(to) }

// Log implements host.Host.
func (p *Process) Log() *slog.Logger { return p.log }
