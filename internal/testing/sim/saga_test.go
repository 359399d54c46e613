package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/testing/sim/ledger"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// clockTick is the most by which the clock of package time lags the world's.
const clockTick = 4 * ms

// saga is a world with two epochs of up to two cells each. Its coordinators are whole, with their routers and
// notes, which use goroutines, package time and files. So it runs in a synctest bubble, whose clock follows the
// world's, and those goroutines get their turn between events. Package ledger judges it.
type saga struct {
	*world
	ctx    context.Context
	dir    string
	ledger *ledger.Ledger

	turn    sync.Mutex // held by whoever acts on the world
	pending int        // calls that have a goroutine

	eras    []*era // oldest first
	nodes   []*node
	owners  map[*process]*node // of those that dial
	courier *courierRun

	keyOf   map[string]ident.Key // the last that each label was given
	frozen  map[ident.Key]lastFreeze
	refusal error       // of the last call that blocked
	stopped []ident.Key // the keys that were ever frozen or revoked
}

// era is an epoch, as its operators have signed it.
type era struct {
	fixture.Cluster
	number  int
	tagger  *approval.Tagger
	arrived bool // a handover to it has ended
	blank   bool // the last one said that no party is known to be new or whole
	asked   bool // for a key

	enabled []ident.Key // that its operators have enabled again, and those of the epoch before have not
}

// tell runs a script, heals the cluster and judges it. No other test may run meanwhile.
func tell(t *testing.T, script script, log io.Writer) Result {
	return enact(t, script.seed, script.shape, log, func(s *saga) { s.perform(script) })
}

func enact(t *testing.T, seed uint64, size shape, log io.Writer, act func(*saga)) (result Result) {
	im, err := imageOf(size, maxCoordinators)
	if err != nil {
		return Result{Err: err}
	}
	dir, err := os.MkdirTemp("", "saga")
	if err != nil {
		return Result{Err: err}
	}
	defer os.RemoveAll(dir)
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(epoch))
		ctx, end := context.WithCancel(t.Context())
		s := &saga{
			world: newWorld(seed, im), ctx: ctx, dir: dir, ledger: ledger.New(im.t, im.n),
			owners: map[*process]*node{}, keyOf: map[string]ident.Key{}, frozen: map[ident.Key]lastFreeze{},
		}
		s.log = log
		s.turn.Lock()
		func() {
			defer s.survive()
			act(s)
		}()
		result = Result{Seed: seed, Err: s.failure, Trace: s.trace, Marks: s.marks, Signatures: s.signed, Simulated: s.now}
		for _, p := range s.processes {
			p.dead = true
		}
		end()
		s.turn.Unlock()
		time.Sleep(time.Minute) // for the last timers
	})
	return result
}

func (s *saga) perform(script script) {
	s.size(1, 4)
	s.latency = pick(s.world, 200*time.Microsecond, ms, 5*ms)
	s.begin(2)
	s.probeOften()
	for _, step := range script.steps {
		if !s.failed() {
			s.say("STEP %s", step)
			s.take(step)
		}
	}
	if !s.failed() {
		s.say("HEAL")
		s.healAll()
	}
}

func (s *saga) survive() {
	if r := recover(); r != nil {
		s.fail(ErrPanic, "%v\n%s", r, debug.Stack())
	}
}

// begin starts the first epoch and some coordinators, with a client that owns every group.
func (s *saga) begin(coordinators int) {
	s.related = s.dial
	s.afterEvent = func() {
		if s.pending > 0 {
			s.outside(func() {})
		}
	}
	s.every(clockTick, func() { s.outside(func() { time.Sleep(time.Until(s.wallClock())) }) })

	first := s.addEra(*s.fixture)
	for p := range s.cluster.Everyone().All() {
		s.check(first.Amend(p, func(r *policy.Rules) { r.Clients[0].Own = []string{policy.AnyGroup} }))
	}
	for _, n := range s.addCell(first) {
		n.disk = s.disks[n.Number]
	}
	for number := range coordinators {
		s.nodes = append(s.nodes, &node{Node: ledger.Node{Number: number + 1}, manifest: first.Manifest, saved: map[string]*saved{}})
	}
	for i, label := range []string{"first", "second"} {
		s.keyOf[label] = s.keys[i]
		s.ledger.Made(s.ledger.Ask(ledger.Fact{Kind: ledger.Label, Epoch: 1, Label: label}), s.keys[i].String(), ledger.Node{}, s.nodes[0].Cell)
	}
	for _, n := range s.nodes {
		s.save(n, "")
		s.start(n)
	}
	s.run(500 * ms)
}

func (s *saga) addEra(c fixture.Cluster) *era {
	c.Policies = slices.Clone(c.Policies)
	e := &era{Cluster: c, number: len(s.eras) + 1, tagger: approval.NewTagger(c.Client, c.Manifest)}
	s.eras = append(s.eras, e)
	return e
}

// addCell adds the hosts of an epoch's last cell, with empty disks.
func (s *saga) addCell(e *era) []*node {
	for p := range s.n {
		s.nodes = append(s.nodes, &node{
			Node:     ledger.Node{Cell: ledger.Cell{Epoch: e.number, Number: len(e.Manifest.Cells)}, Number: p + 1},
			manifest: e.Manifest, policy: e.Policies[p], disk: s.newDisk(nil, 0), saved: map[string]*saved{},
		})
	}
	return s.nodes[len(s.nodes)-s.n:]
}

// cellOf gives the ledger's name for a cell.
func (s *saga) cellOf(number ident.Cell) ledger.Cell {
	for _, e := range slices.Backward(s.eras) {
		if number >= e.Manifest.FirstCell {
			return ledger.Cell{Epoch: e.number, Number: int(number-e.Manifest.FirstCell) + 1}
		}
	}
	return ledger.Cell{}
}

// dial is as package transport has it.
func (s *saga) dial(a, b *process) bool {
	x, y := a.peer, b.peer
	if (x.Cell == y.Cell) == (x.Party == y.Party) || s.owners[a] == nil || s.owners[b] == nil {
		return false
	}
	return x.Cell == y.Cell || x.IsParty() && s.owners[a].Cell.Epoch == s.owners[b].Cell.Epoch
}

// outside runs something that may ask for steps, and then lets every goroutine go as far as it can.
func (s *saga) outside(f func()) {
	s.turn.Unlock()
	defer s.turn.Lock()
	f()
	synctest.Wait()
}

// inside lets a goroutine act on the world.
func (s *saga) inside(f func()) {
	s.turn.Lock()
	defer s.turn.Unlock()
	defer s.survive()
	f()
}

// check fails the run if something that an operator does with sound files fails.
func (s *saga) check(err error) bool {
	if err != nil {
		s.fail(errScript, "%v", err)
	}
	return err == nil
}

func (s *saga) judge(broken error) {
	if broken != nil && !s.failed() {
		s.failure = broken
	}
}

// alarmTap is the slog.Handler of a saga's process.
type alarmTap struct {
	s    *saga
	name string
	cell ident.Cell
}

func (alarmTap) Enabled(context.Context, slog.Level) bool { return true }
func (t alarmTap) WithAttrs([]slog.Attr) slog.Handler     { return t }
func (t alarmTap) WithGroup(string) slog.Handler          { return t }

func (t alarmTap) Handle(_ context.Context, r slog.Record) error {
	attrs := attrsOf(r)
	if t.s.say("%s logs %s %v", t.name, r.Message, attrs); r.Message != "alarm" {
		return nil
	}
	text := fmt.Sprintf("%s raises %s: %s", t.name, attrs["kind"], attrs["detail"])
	switch status.AlarmKind(attrs["kind"].String()) {
	case status.HandingOver, status.HandoverStalled:
		if len(t.s.eras) == 1 {
			t.s.judge(errors.Join(ledger.ErrFalseAlarm, errors.New(text)))
		}
	default:
		t.s.judge(t.s.ledger.Alarm(ledger.Node{Cell: t.s.cellOf(t.cell), Number: int(attrs["about_party"].Int64())}, text))
	}
	return nil
}
