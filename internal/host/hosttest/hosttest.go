// Package hosttest is a host.Host for testing one machine: the clock moves and
// jobs run only when the test says so, all on the test's goroutine.
package hosttest

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Sent is a message as its recipient would decode it.
type Sent struct {
	To      ident.Peer
	Message wire.Message
}

type timer struct {
	at time.Duration
	f  func()
}

// Host implements host.Host.
type Host struct {
	// Outbox collects what the machine sends. The test may empty it.
	Outbox []Sent
	// Paths is what Path reports.
	Paths map[ident.Peer]host.Path
	// StepWait is what Wait reports.
	StepWait time.Duration

	now    time.Duration
	stream *rand.ChaCha8
	order  *rand.Rand
	timers []timer
	work   []func() // jobs, and the done callbacks of those that have run
	logged bytes.Buffer
	log    *slog.Logger
}

var _ host.Host = (*Host)(nil)

// New returns a host whose random bytes and order of jobs follow from seed.
func New(seed uint64) *Host {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	h := &Host{stream: rand.NewChaCha8(key), order: rand.New(rand.NewPCG(seed, 0))} //nolint:gosec // must replay
	h.log = slog.New(slog.NewTextHandler(&h.logged, nil))
	return h
}

// Now implements host.Host.
func (h *Host) Now() time.Duration { return h.now }

// Clock implements host.Host.
func (h *Host) Clock() time.Duration { return h.now }

// Time is a wall clock that moves with Now, for a disk.
func (h *Host) Time() time.Time { return time.Unix(1_800_000_000, 0).Add(h.now) }

// Random implements host.Host.
func (h *Host) Random(b []byte) { _, _ = h.stream.Read(b) }

// Path implements host.Host.
func (h *Host) Path(to ident.Peer) host.Path { return h.Paths[to] }

// Wait implements host.Host.
func (h *Host) Wait() time.Duration { return h.StepWait }

// Brace implements host.Host.
func (*Host) Brace() {}

// Send implements host.Host. It panics on a message that would not decode.
func (h *Host) Send(to ident.Peer, m wire.Message) {
	decoded, err := wire.Decode(wire.Append(nil, m))
	if err != nil {
		panic(err)
	}
	h.Outbox = append(h.Outbox, Sent{To: to, Message: decoded})
}

// After implements host.Host.
func (h *Host) After(d time.Duration, f func()) {
	at := h.now + max(d, 0)
	i := sort.Search(len(h.timers), func(i int) bool { return h.timers[i].at > at })
	h.timers = slices.Insert(h.timers, i, timer{at, f})
}

// Work implements host.Host.
func (h *Host) Work(_ host.Class, job, done func()) {
	h.work = append(h.work, func() {
		job()
		h.work = append(h.work, done)
	})
}

// Log implements host.Host.
func (h *Host) Log() *slog.Logger { return h.log }

// Logged is everything written to Log so far.
func (h *Host) Logged() string { return h.logged.String() }

// Step runs one job, done callback or timer that is due, if there is any.
func (h *Host) Step() bool {
	var f func()
	switch {
	case len(h.timers) > 0 && h.timers[0].at <= h.now:
		f, h.timers = h.timers[0].f, h.timers[1:]
	case len(h.work) > 0:
		i := h.order.IntN(len(h.work))
		f = h.work[i]
		h.work = slices.Delete(h.work, i, i+1)
	default:
		return false
	}
	f()
	return true
}

// Run takes steps until nothing more can happen without the clock moving.
func (h *Host) Run() {
	for more := true; more; {
		more = h.Step()
	}
}

// Advance moves the clock by d, running everything that falls due on the way.
func (h *Host) Advance(d time.Duration) {
	end := h.now + d
	for h.Run(); len(h.timers) > 0 && h.timers[0].at <= end; h.Run() {
		h.now = h.timers[0].at
	}
	h.now = end
}

// Skip moves the clock by d and runs nothing, as when jobs are slow.
func (h *Host) Skip(d time.Duration) { h.now += d }
