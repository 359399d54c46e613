// Package sim runs the real parties and coordinators on a simulated network,
// disks and clocks, in one goroutine. A seed decides the cluster, the callers,
// the attackers and the faults, so it replays exactly.
//
// A run boots a cluster, lets a storm of faults loose on it (faults.go) while
// callers keep it busy (clients.go), and then heals some parties and demands
// progress (heal.go) and an end to every job (ends.go). Package referee holds it to its promises throughout.
//
// A seed picks a cluster (2-of-3 to 5-of-9) and a threat. Faults strike, then heal, and every
// coordinator must sign again within 3 s. Each promise that holds against that threat is checked from
// messages, answers and alarms alone.
//
// A range of 1,000 seeds or more also fails if it leaves a rare branch unreached. Any change to the
// code changes what a seed does, so keep a failure as a scripted test.
package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/hostile"
)

// The ways in which a run fails, besides those of package referee.
var (
	ErrStuck    = errors.New("no progress")
	ErrKeyLost  = errors.New("a confirmed key was lost")
	ErrLost     = errors.New("a signature that was given was lost")
	ErrRunaway  = errors.New("the processes never come to rest")
	ErrPanic    = errors.New("a process panicked")
	ErrGarbled  = errors.New("a process sent a message that does not decode")
	ErrDiverged = errors.New("a machine is not deterministic")
)

// Options say how much of a run to narrate.
type Options struct {
	coordinators int // in the manifest, if not maxCoordinators

	// Binding, unless zero, replaces the one of Ed25519's that the seed chooses.
	Binding frost.Binding
	// Log, if set, is told of faults, calls, answers and the processes' logs.
	Log io.Writer
	// Messages adds every message but beats.
	Messages bool
}

// Result is what became of a seed.
type Result struct {
	Seed uint64
	// Setting names the cluster and the threat.
	Setting string
	// Err is nil if every promise was kept.
	Err error
	// Trace is a hash of every message and answer, with its time.
	Trace      uint64
	Marks      map[Mark]int
	Signatures int
	Shares     int64
	Stolen     int           // key shares that the solver found
	Simulated  time.Duration // length of the run
	Recovery   time.Duration // from healing until every key had signed
}

// threat is a row of the threat model. Each includes those before it.
type threat int

const (
	badLuck threat = iota
	hostileHosts
	dishonestCoordinator
	brokenParties
)

func (t threat) String() string {
	return [...]string{"accidents", "hostile hosts", "a dishonest coordinator", "broken parties"}[t]
}

// shapes and threats list each choice as often as it should come up.
var (
	shapes = [][2]int{
		{4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7}, {4, 7},
		{2, 3}, {2, 3}, {2, 3}, {2, 3}, {3, 4}, {3, 4}, {3, 5}, {3, 5}, {3, 5}, {3, 5}, {3, 5}, {4, 5}, {4, 6}, {4, 6}, {5, 7}, {5, 9},
	}
	threats = []threat{badLuck, badLuck, hostileHosts, hostileHosts, hostileHosts, dishonestCoordinator, brokenParties, brokenParties}
)

// Run simulates one seed. Runs may go on in parallel.
func Run(seed uint64, options Options) Result {
	dice := rand.New(rand.NewPCG(seed, 0))
	size, against := shapes[dice.IntN(len(shapes))], threats[dice.IntN(len(threats))]
	s := shape{size[0], size[1], cmp.Or(options.Binding, []frost.Binding{frost.RFC9591, frost.FROST3}[dice.IntN(2)])}
	result := play(seed, s, options, func(w *world) { w.improvise(against) })
	result.Setting = fmt.Sprintf("%v against %v", s, against)
	return result
}

// play runs a script in a new world, and judges it.
func play(seed uint64, s shape, options Options, script func(*world)) Result {
	im, err := imageOf(s, cmp.Or(options.coordinators, maxCoordinators))
	if err != nil {
		return Result{Seed: seed, Err: err}
	}
	w := newWorld(seed, im)
	if seed%3 == 2 { // every key is read from the index, as with millions
		w.tuning.KeyLimits = store.Limits{Recent: 1, Pages: 1 << 20, Segment: 1 << 20}
	}
	w.log, w.logMessages = options.Log, options.Messages
	func() {
		defer func() {
			if r := recover(); r != nil {
				w.fail(ErrPanic, "%v\n%s", r, debug.Stack())
			}
		}()
		script(w)
	}()
	result := w.verdict()
	result.Seed = seed
	return result
}

func (w *world) verdict() Result {
	result := Result{Trace: w.trace, Marks: w.marks, Signatures: w.signed, Simulated: w.now, Recovery: w.recoveredIn}
	found, err := w.referee.Judge()
	if result.Err = errors.Join(w.failure, err); found != nil {
		result.Shares, result.Stolen = found.Shares, len(found.Solution.Stolen)
	}
	return result
}

// improvise is the script of a random run.
func (w *world) improvise(against threat) {
	w.latency = pick(w, 200*time.Microsecond, ms, 5*ms, 20*ms)
	w.size(pick(w, 1, 1, 2, 4), 4+w.rand.IntN(12))
	w.standby = w.n > 5 && w.chance(0.5)
	if w.chance(0.1) {
		w.tuning.StampLife = time.Second
	}
	s := &storm{world: w, faults: w.arm(against), stretch: 1}
	if w.n <= 4 && w.seed%8 == 0 {
		s.stretch = 50 // small clusters are cheap enough to outlast the slow timers
	}
	w.boot(pick[uint16](w, 2, 2, 2, maxCoordinators))
	w.run(w.upTo(300 * ms))

	length := (time.Second + w.upTo(1500*ms)) * s.stretch
	s.traffic(pick(w, 50*ms, 100*ms, 150*ms) * s.stretch)
	for range 2 + w.rand.IntN(8) {
		w.after(w.upTo(length), s.strike)
	}
	s.aim(against, length)
	for range 3 {
		w.after(w.upTo(length), func() {
			for p := range w.cluster.Everyone().All() {
				w.snapshot(p)
			}
		})
	}
	w.run(length)
	s.over = true
	if !w.failed() {
		w.recover()
	}
}

// arm chooses the attackers, and returns the faults that may strike.
func (w *world) arm(against threat) []fault {
	a := &w.attackers
	// Leaving out some kinds of fault lets the others go deeper.
	some := func(faults []fault) []fault {
		return append(slices.DeleteFunc(slices.Clone(faults[1:]), func(fault) bool { return w.chance(0.3) }), faults[0])
	}
	faults := some(accidents)
	if against >= hostileHosts {
		faults = append(faults, some(sabotage)...)
	}
	if against == dishonestCoordinator || against == brokenParties && w.chance(0.7) {
		a.cheat = 1
		a.tricks = hostile.CoordinatorConfig{Tricks: hostile.Tricks(w.rand.Uint()) & hostile.AllTricks, Rate: pick(w, 0.1, 0.3, 1)}
		w.overhear()
	}
	if against == brokenParties {
		broken := w.someParties(w.cluster.Everyone(), pick(w, 1+w.rand.IntN(w.t-1), w.t-1))
		a.cloneable = w.someParties(broken, pick(w, 0, 1, 1, 2))
		a.liars, a.deal = broken&^a.cloneable, w.chance(0.8)
		a.lies = hostile.LiarConfig{Lies: hostile.GrantAll, Rate: pick(w, 0.05, 0.3, 1)}
		if w.chance(0.6) {
			a.lies.Lies = hostile.Lies(w.rand.Uint()) & hostile.AllLies
		}
		if w.chance(0.6) {
			a.lies.Lies |= hostile.BadShares
		}
		if a.cloneable != 0 {
			a.tricks.Tricks, a.tricks.Victims = a.tricks.Tricks|hostile.Equivocate, a.cloneable
			faults = append(faults, fault{25, (*storm).cloneOne})
		}
	}
	w.say("latency %v, tuning %+v, standby %v, attackers %+v", w.latency, w.tuning, w.standby, *a)
	return faults
}

// overhear keeps passing receipts to the dishonest coordinator.
func (w *world) overhear() {
	w.filter = func(pc parcel) bool {
		if pc.kind != wire.TypeReceipt || !w.chance(0.1) {
			return true
		}
		m, _ := wire.Decode(pc.encoded) // it was just encoded
		for _, p := range w.all(func(p *process) bool { return p.cheat != nil }) {
			w.after(0, func() {
				p.step(func(p *process) { p.cheat.Overhear(pc.from().peer, pc.to.owner.peer, m.(*wire.Receipt)) })
			})
		}
		return true
	}
}

// recover heals t parties or all, demands progress, and retries some old IDs.
func (w *world) recover() {
	up, limit, liars := w.cluster.Everyone(), recovery, w.attackers.liars
	switch {
	case liars != 0 && (up&^liars).Len() >= w.t && w.chance(0.4):
		limit = amongLiars
	case w.chance(0.6):
		up = w.someParties(up, w.t)
		fallthrough
	default:
		w.reform(liars)
	}
	w.heal(up)
	w.demandProgress(limit)
	w.calmFrom = w.now
	for range min(len(w.requests), 4) {
		w.submit(pick(w, w.coordinators()...), pick(w, w.requests...))
	}
	if up == w.cluster.Everyone() && w.attackers.liars == 0 {
		w.demandReserves()
		w.demandSignatures()
	}
	w.demandEnds()
	if !w.runUntil(recovery, w.quiet) {
		w.fail(ErrStuck, "%d calls have no answer", len(w.waiting))
	}
}

// reform stops the liars. Their parties are honest from their next start.
func (w *world) reform(liars ident.PartySet) {
	w.attackers.liars = 0
	for _, p := range w.all(func(p *process) bool { return liars.Has(p.peer.Party) }) {
		w.kill(p)
	}
}
