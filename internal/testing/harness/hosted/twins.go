package hosted

import (
	"cmp"
	crand "crypto/rand"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// SplitSignal tells twins to go their own ways.
const SplitSignal = syscall.SIGUSR1

// TwinsCommand runs a party whose memory can be cloned at full speed.
//
// A Go process cannot be forked, so the clone is there from the start: a second
// party with the same incarnation and random stream, which takes every step at the
// same instant and whose words are thrown away. Their jobs run on real threads, and
// end together. After the split each serves its own coordinators, and both talk to
// the other parties, who see one incarnation.
func TwinsCommand() *cobra.Command {
	var serves []int
	cmd := PartyCommand("twins", func(cmd *cobra.Command, cfg *config.Party) error {
		setup, err := load(cfg)
		if err != nil {
			return err
		}
		dir, err := disk.Open(cfg.DataDir + "-twin")
		if err != nil {
			return err
		}
		defer dir.Close()
		cfg.Memory = 2 * cmp.Or(cfg.Memory, config.PartyMemory)

		var seed, stream [32]byte
		crand.Read(seed[:])
		crand.Read(stream[:])
		start := func(c safety.Config) *safety.Incarnation { return safety.Clone(c, new(seal.Key(seed))) }
		ts := newTwins(stream, serves)
		ts.splitOn(SplitSignal)
		return daemon.RunParty(cmd.Context(), cfg, daemon.Hooks{
			Start: start,
			Host: func(h host.Host) host.Host {
				ts.real, ts.now, ts.copies[0].Host, ts.copies[1].Host = h, h.Now(), h, h
				setup.Incarnation = start(party.Identity(setup.Manifest, setup.Secret, cfg.Cell))
				ts.copies[1].machine = party.New(ts.copies[1], dir, setup)
				return ts.copies[0]
			},
			Machine: func(first host.Machine) host.Machine {
				ts.copies[0].machine = first
				return ts
			},
		})
	})
	cmd.Flags().IntSliceVar(&serves, "serves", nil, "the coordinators that the second copy is to serve")
	return cmd
}

// twins is the host of both copies, and the one machine that the links see.
type twins struct {
	real   host.Host
	copies [2]*twin
	serves []int
	told   atomic.Bool // to split

	split   bool
	now     time.Duration // of the step under way
	waiting []task        // what the second copy asked for in this step, and the first has not yet
	linked  []ident.Peer
	batches map[wire.Ticket]*twin // since the split
}

// twin is one copy's host.Host.
type twin struct {
	host.Host
	of      *twins
	machine host.Machine
	stream  *rand.ChaCha8
	beats   map[ident.Peer]time.Duration // the last that it sent to each
}

// task is a timer, or with a job some work.
type task struct {
	delay     time.Duration
	class     host.Class
	job, then func()
}

func newTwins(stream [32]byte, serves []int) *twins {
	ts := &twins{serves: serves, batches: map[wire.Ticket]*twin{}}
	for i := range ts.copies {
		ts.copies[i] = &twin{of: ts, stream: rand.NewChaCha8(stream), beats: map[ident.Peer]time.Duration{}}
	}
	return ts
}

func (ts *twins) splitOn(s os.Signal) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, s)
	go func() {
		<-signals
		ts.told.Store(true)
	}()
}

// step runs the second copy's part and then the first's. Either may be nil.
func (ts *twins) step(first, second func()) {
	ts.now = ts.real.Now()
	if !ts.split && ts.told.Load() {
		ts.split = true
		for _, peer := range ts.linked {
			if !peer.IsParty() {
				ts.copies[1-ts.serving(peer)].machine.LinkDown(peer)
			}
		}
	}
	for _, part := range []func(){second, first} {
		if part != nil {
			part()
		}
	}
	for _, alone := range ts.waiting {
		ts.launch(task{}, alone)
	}
	ts.waiting = ts.waiting[:0]
}

func (ts *twins) serving(coordinator ident.Peer) int {
	if slices.Contains(ts.serves, workload.CoordinatorNode(coordinator.Coordinator).Number) {
		return 1
	}
	return 0
}

// talksTo reports whether a copy has a link to a peer.
func (t *twin) talksTo(peer ident.Peer) bool {
	return !t.of.split || peer.IsParty() || t.of.copies[t.of.serving(peer)] == t
}

// ask pairs a task of the first copy with the second's like one, until the split.
func (t *twin) ask(own task) {
	switch ts := t.of; {
	case t == ts.copies[1]:
		ts.waiting = append(ts.waiting, own)
	case !ts.split && len(ts.waiting) > 0 && ts.waiting[0].like(own):
		ts.launch(own, ts.waiting[0])
		ts.waiting = ts.waiting[1:]
	default:
		ts.launch(own, task{})
	}
}

func (t task) like(o task) bool {
	return t.delay == o.delay && t.class == o.class && (t.job == nil) == (o.job == nil)
}

func (ts *twins) launch(first, second task) {
	then := func() { ts.step(first.then, second.then) }
	switch {
	case first.job != nil && second.job != nil:
		ts.real.Work(first.class, func() {
			var other sync.WaitGroup
			other.Go(second.job)
			first.job()
			other.Wait()
		}, then)
	case first.job != nil:
		ts.real.Work(first.class, first.job, then)
	case second.job != nil:
		ts.real.Work(second.class, second.job, then)
	default:
		ts.real.After(max(first.delay, second.delay), then)
	}
}

func (t *twin) Now() time.Duration              { return t.of.now }
func (t *twin) Clock() time.Duration            { return t.of.now }
func (t *twin) Random(b []byte)                 { _, _ = t.stream.Read(b) }
func (t *twin) After(d time.Duration, f func()) { t.ask(task{delay: d, then: f}) }
func (t *twin) Work(class host.Class, job, done func()) {
	t.ask(task{class: class, job: job, then: done})
}

func (t *twin) Send(to ident.Peer, m wire.Message) {
	if beat, ok := m.(*wire.Beat); ok {
		t.beats[to] = beat.Sent
	}
	if t.talksTo(to) && (t.of.split || t == t.of.copies[0]) {
		t.Host.Send(to, m)
	}
}

// each is a step of every copy that has a link to the peer.
func (ts *twins) each(peer ident.Peer, part func(*twin)) {
	of := func(t *twin) func() {
		return func() {
			if t.talksTo(peer) {
				part(t)
			}
		}
	}
	ts.step(of(ts.copies[0]), of(ts.copies[1]))
}

func (ts *twins) LinkUp(peer ident.Peer) {
	ts.each(peer, func(t *twin) { t.machine.LinkUp(peer) })
	ts.linked = append(ts.linked, peer)
}

func (ts *twins) LinkDown(peer ident.Peer) {
	ts.linked = slices.DeleteFunc(ts.linked, func(p ident.Peer) bool { return p == peer })
	ts.each(peer, func(t *twin) { t.machine.LinkDown(peer) })
}

func (ts *twins) Receive(from ident.Peer, message wire.Message) {
	ts.each(from, func(t *twin) {
		own := message
		if t == ts.copies[1] {
			own, _ = wire.Decode(wire.Append(nil, message)) // a machine may keep and change what it is given
		}
		switch m := own.(type) {
		case *wire.Beat:
			m.Echo = min(m.Echo, t.beats[from]) // it may answer the other copy's
		case *wire.Spend:
			if ts.split {
				ts.batches[m.Ticket] = t
			}
		case *wire.Receipt:
			if owner := ts.batches[m.Ticket]; owner != nil && owner != t {
				return
			}
		}
		t.machine.Receive(from, own)
	})
}
