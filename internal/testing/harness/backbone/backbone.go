// Package backbone runs a stage's links and packets in a process of their own, so that no packet
// waits for the load's garbage collector or for a checker's lock.
//
// That process writes every message to one tap, at the moment when package links shows it. So the
// checkers see all of them later, in the order in which they happened. If they cannot, the run fails.
package backbone

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/harness/links"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Backbone has the methods of a [links.Net], and each has taken effect when it returns. It is safe for concurrent use.
type Backbone struct {
	cmd     *exec.Cmd
	calls   *rpc.Client
	tap     *os.File
	replay  replay
	trouble func(error)
	reading sync.WaitGroup
	closing sync.Once

	mu      sync.Mutex
	serials map[any]int // of ends and occurrences, from 1
}

// Start runs this program again. trouble is told if that process fails, or if any traffic goes unseen.
func Start(w *workload.Workload, trouble func(error)) (*Backbone, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	tap, far, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer far.Close()
	b := &Backbone{cmd: exec.Command(self), tap: tap, trouble: trouble, serials: map[any]int{}}
	b.cmd.Env = append(os.Environ(), roleVariable+"=1")
	b.cmd.Stderr = os.Stderr
	b.cmd.ExtraFiles = []*os.File{far}
	b.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // it ends with its input, and not at Ctrl-C
	requests, requestsErr := b.cmd.StdinPipe()
	replies, repliesErr := b.cmd.StdoutPipe()
	if err = errors.Join(requestsErr, repliesErr); err == nil {
		err = b.cmd.Start()
	}
	if err != nil {
		return nil, errors.Join(err, tap.Close())
	}
	b.calls = rpc.NewClient(duplex{replies, requests})
	if err := b.call("Begin", World{w.Seed, w.Cluster, w.Faults, w.NeedsPackets()}, nil); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

type duplex struct {
	io.Reader
	io.WriteCloser
}

// PID is that of the process.
func (b *Backbone) PID() int { return b.cmd.Process.Pid }

func (b *Backbone) call(method string, request, reply any) error {
	if err := b.calls.Call(serviceName+"."+method, request, reply); err != nil {
		return fmt.Errorf("the links' process: %w", err)
	}
	return nil
}

func (b *Backbone) must(method string, request, reply any) {
	if err := b.call(method, request, reply); err != nil {
		b.trouble(err)
	}
}

// Open makes the links of the cluster in dir.
func (b *Backbone) Open(dir string, checkers Checkers) error {
	b.reading.Go(func() {
		if err := b.replay.run(b.tap, checkers); err != nil {
			b.trouble(err)
		}
		b.tap.Close()
	})
	return b.call("Open", dir, nil)
}

// Observed is when a message passed. It is for calls from Follow and Delivered.
func (b *Backbone) Observed() time.Time { return b.replay.at }

// CallerPath lays a path for callers, and returns the address that leads over it to loopback.
func (b *Backbone) CallerPath(between Sites) (far netip.Addr, err error) {
	err = b.call("CallerPath", between, &far)
	return far, err
}

// AddParty is that of [links.Net].
func (b *Backbone) AddParty(cell ident.Cell, e *links.End) {
	b.must("AddParty", Place{b.end(e), config.Route{Cell: cell}}, nil)
}

// Listen is that of [links.Net].
func (b *Backbone) Listen(e *links.End, route config.Route) (got config.Route, err error) {
	err = b.call("Listen", Place{b.end(e), route}, &got)
	return got, err
}

// AddClone is that of [links.Net].
func (b *Backbone) AddClone(e *links.End) { b.must("AddClone", b.end(e), nil) }

// RemoveClone is that of [links.Net].
func (b *Backbone) RemoveClone(e *links.End) { b.must("RemoveClone", b.end(e), nil) }

// BeginLoss is that of [links.Net], and covers the callers' paths.
func (b *Backbone) BeginLoss() { b.must("BeginLoss", true, nil) }

// Impose is that of [links.Net].
func (b *Backbone) Impose(o *workload.Occurrence) { b.must("Impose", b.fault(o), nil) }

// Lift is that of [links.Net].
func (b *Backbone) Lift(o *workload.Occurrence) { b.must("Lift", b.fault(o), nil) }

// Carried is that of [links.Net].
func (b *Backbone) Carried() (total links.Carried) {
	b.must("Carried", true, &total)
	return total
}

// Close returns once the checkers have seen everything. It may be called again.
func (b *Backbone) Close() {
	b.closing.Do(func() {
		b.calls.Close()
		b.reading.Wait()
		b.tap.Close()
		if err := b.cmd.Wait(); err != nil {
			b.trouble(fmt.Errorf("the links' process: %w", err))
		}
	})
}

func (b *Backbone) serial(of any) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.serials[of] == 0 {
		b.serials[of] = len(b.serials) + 1
	}
	return b.serials[of]
}

func (b *Backbone) end(e *links.End) *End {
	if e == nil {
		return nil
	}
	return &End{b.serial(e), e.Node, e.Address, b.end(e.Original), b.fault(e.Fork)}
}

func (b *Backbone) fault(o *workload.Occurrence) *Fault {
	if o == nil {
		return nil
	}
	return &Fault{b.serial(o), *o.Fault}
}
