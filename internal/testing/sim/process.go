package sim

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/hostile"
)

// process is one running party or coordinator, and its host.Host.
type process struct {
	w    *world
	id   int
	peer ident.Peer
	copy int // not zero in a memory clone
	disk *disk

	machine     host.Machine
	party       *party.Party
	coordinator *coordinator.Coordinator
	liar        *hostile.Liar
	cheat       *hostile.Coordinator
	drained     bool // so its end excuses no loss
	unjudged    bool // by the referee, which knows one cell

	seed     [32]byte
	stream   *rand.ChaCha8
	log      *slog.Logger
	clock    clock
	now      time.Duration // during a step
	readings int           // of that

	tasks    map[int]*task // timers, jobs and their callbacks
	lastTask int
	slowness [host.IO + 1]time.Duration // added to the most that a job of each class takes
	worked   [host.IO + 1]time.Duration // what those jobs have taken
	// busyUntil is when its cores are free for the next signing job, by the world's clock.
	busyUntil time.Duration

	ends    []*end // open, oldest first
	side    int    // of a partition; zero reaches every side
	lag     time.Duration
	dead    bool
	paused  bool
	backlog []input
	// disturbances counts pauses and jumps of the clock, which excuse a late answer.
	disturbances int

	// A party's first disk and all its inputs are kept, so that it can be cloned.
	firstDisk *disk
	past      []pastInput
	replaying bool
}

var _ host.Host = (*process)(nil)

// input is a step. It must act on the process that it is given, which may be a clone.
type input func(*process)

type pastInput struct {
	input
	now, wall time.Duration
}

type task struct {
	due time.Duration // by the world's clock
	run func()
}

// clock is a process's own time.
type clock struct {
	rate        float64
	base, since time.Duration
	setBack     bool
	highest     time.Duration // reading at which it was set
}

func (c *clock) read(now time.Duration) time.Duration {
	return c.base + time.Duration(float64(now-c.since)*c.rate)
}

// set changes the clock's rate and moves it, though not to before the start.
func (c *clock) set(now time.Duration, rate float64, jump time.Duration) {
	*c = clock{rate: rate, base: max(0, c.read(now)+jump), since: now, setBack: c.setBack || jump < 0, highest: max(c.highest, c.read(now))}
}

func (w *world) newProcess(seed [32]byte) *process {
	w.started++
	p := &process{w: w, id: w.started, seed: seed, stream: rand.NewChaCha8(seed), tasks: map[int]*task{}, clock: clock{rate: 1, since: w.now}}
	p.log = slog.New(logTap{p})
	w.processes = append(w.processes, p)
	return p
}

func (p *process) String() string {
	if p.copy != 0 {
		return fmt.Sprintf("%.7s'%d", p.peer.String(), p.copy)
	}
	return fmt.Sprintf("%.7s", p.peer.String())
}

func (p *process) name() capture.Process { return capture.Process{Peer: p.peer, Copy: p.copy} }

func (p *process) honest() bool { return p.liar == nil && p.cheat == nil }

func (p *process) judged() bool { return p.peer.IsParty() && p.honest() && !p.unjudged }

// step runs an input now, or when the process is resumed.
func (p *process) step(in input) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, in)
	default:
		p.now = p.clock.read(p.w.now)
		if p.firstDisk != nil {
			p.past = append(p.past, pastInput{in, p.now, p.w.now + p.w.wallSkew})
		}
		in(p)
	}
}

func (p *process) pause() {
	p.w.say("pause %v", p)
	p.paused = true
	p.disturbances++
}

func (p *process) resume() {
	if !p.paused {
		return
	}
	p.w.say("resume %v", p)
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	for _, in := range backlog {
		p.step(in)
	}
}

func (p *process) receive(from ident.Peer, encoded []byte) {
	m, err := wire.Decode(slices.Clone(encoded))
	switch {
	case err != nil:
		p.w.fail(ErrGarbled, "from %v: %v", from, err)
	case p.judged():
		p.w.referee.Deliver(from, p.name(), m, func() { p.machine.Receive(from, m) })
	default:
		p.machine.Receive(from, m)
	}
}

// Now implements host.Host.
func (p *process) Now() time.Duration {
	p.readings++
	return p.now
}

// Clock implements host.Host.
func (p *process) Clock() time.Duration { return p.clock.read(p.w.now) }

// Random implements host.Host.
func (p *process) Random(b []byte) { _, _ = p.stream.Read(b) }

func (*process) Path(ident.Peer) host.Path { return host.Path{} }

func (*process) Brace() {}

func (*process) Wait() time.Duration { return 0 }

// Log implements host.Host.
func (p *process) Log() *slog.Logger { return p.log }

// Send implements host.Host.
func (p *process) Send(to ident.Peer, m wire.Message) {
	if p.judged() {
		p.w.referee.Sent(p.name(), to, m)
	} else if !p.peer.IsParty() {
		p.w.referee.Proposing(p.peer, to, m)
	}
	if !p.replaying {
		p.w.send(p, to, m)
	}
}

// After implements host.Host.
func (p *process) After(d time.Duration, f func()) {
	p.plan(time.Duration(float64(max(d, 0))/p.clock.rate)+time.Microsecond, f)
}

// Work implements host.Host. The job runs at one moment and its callback at a
// later one, so a crash may fall between them.
func (p *process) Work(class host.Class, job, done func()) {
	limit := [...]time.Duration{host.Sign: ms, host.Brief: ms, host.Refill: ms, host.Background: 2 * ms, host.IO: 2 * ms}[class] + p.slowness[class]
	var queued time.Duration
	switch class {
	case host.Sign:
		queued = max(0, p.busyUntil-p.w.now)
	case host.Brief: // it waits only for a job that is running
		queued, limit = min(max(0, p.busyUntil-p.w.now), 3*ms), limit+p.slowness[host.Sign]
	default:
	}
	before := p.w.upTo(limit / 2)
	p.plan(queued+before, func() {
		job()
		after := p.w.upTo(limit / 2)
		p.worked[class] += before + after
		p.plan(after, done)
	})
}

func (p *process) plan(d time.Duration, run func()) {
	p.lastTask++
	p.tasks[p.lastTask] = &task{due: p.w.now + d, run: run}
	if !p.replaying {
		p.schedule(p.lastTask, d)
	}
}

func (p *process) schedule(id int, d time.Duration) {
	p.w.after(d, func() {
		p.step(func(p *process) {
			t := p.tasks[id]
			delete(p.tasks, id)
			t.run()
		})
	})
}

// clone copies a running party's memory and disk, by feeding all its inputs to a
// second instance with the same random stream.
func (p *process) clone() *process {
	w := p.w
	twin := w.newProcess(p.seed)
	twin.peer, twin.copy, twin.side, twin.clock = p.peer, twin.id, p.side, p.clock
	twin.firstDisk, twin.disk, twin.past = p.firstDisk, p.firstDisk.twin(), slices.Clone(p.past)

	skew := w.wallSkew
	twin.replaying = true
	for _, in := range p.past {
		twin.now, w.wallSkew = in.now, in.wall-w.now
		in.input(twin)
	}
	twin.replaying, w.wallSkew, twin.disk.keys = false, skew, p.disk.keys
	if twin.lastTask != p.lastTask || len(twin.tasks) != len(p.tasks) {
		w.fail(ErrDiverged, "%v did something else with the same inputs", p)
		return twin
	}
	for _, id := range slices.Sorted(maps.Keys(twin.tasks)) {
		twin.tasks[id].due = p.tasks[id].due
		twin.schedule(id, max(0, p.tasks[id].due-w.now))
	}
	for _, e := range p.ends {
		w.copyConnection(e, twin)
	}
	return twin
}
