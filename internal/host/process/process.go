// Package process is the real host.Host.
//
// There is no event loop. Whichever goroutine has an event (a connection's
// reader, a worker, a timer, an API handler) takes one mutex and runs the step
// itself. Then it lets go, wakes workers for the jobs that the step asked for,
// and writes the messages that it sent.
package process

import (
	"crypto/rand"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Process runs one machine.
type Process struct {
	log   *slog.Logger
	net   *transport.Network
	start time.Time

	mu      sync.Mutex // the machine's turn
	stopped bool
	timers  timers
	jobs    jobs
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

// Step runs f on the machine's turn, on the caller's goroutine. It must not be
// called from a step. After Stop it does nothing. A panic ends the process.
func (p *Process) Step(f func()) {
	defer console.EndOnPanic()
	p.mu.Lock()
	if !p.stopped {
		f()
	}
	p.finishStep()
}

// finishStep ends the turn. System calls wait until the mutex is free.
func (p *Process) finishStep() {
	woken := p.assignJobs()
	outbox := p.net.TakeOutbox()
	p.mu.Unlock()
	woken.wake()
	outbox.Flush()
}

// Stop runs no more steps, and waits for the jobs that have begun.
func (p *Process) Stop() {
	p.Step(func() {
		p.stopped = true
		close(p.timers.stop)
		p.jobs.stop()
	})
	p.jobs.workers.Wait()
}

// Now implements host.Host.
func (p *Process) Now() time.Duration { return time.Since(p.start) }

// Random implements host.Host.
func (*Process) Random(b []byte) { rand.Read(b) }

// Send implements host.Host.
func (p *Process) Send(to ident.Peer, m wire.Message) { p.net.Send(to, m) }

// Path implements host.Host.
func (p *Process) Path(to ident.Peer) host.Path { return p.net.Path(to) }

// Log implements host.Host.
func (p *Process) Log() *slog.Logger { return p.log }
