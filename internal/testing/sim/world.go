package sim

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/testing/sim/referee"
)

const ms = time.Millisecond

// maxEvents ends a run in which machines keep each other busy without end.
const maxEvents = 2_000_000

// sampleEvery is high because a check costs as much as a whole signature.
const sampleEvery = 32

// epoch is the wall clock's reading when a world begins.
var epoch = time.Unix(1_800_000_000, 0)

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

// agenda is a heap of events, the earliest first.
type agenda []*event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)   { *a = append(*a, x.(*event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// world is everything in one run. All its randomness comes from rand.
type world struct {
	*image
	seed        uint64
	rand        *rand.Rand
	tuning      party.Tuning
	standby     bool
	referee     *referee.Referee
	log         io.Writer // nil unless the run is narrated
	logMessages bool

	now      time.Duration
	wallSkew time.Duration
	agenda   agenda
	events   uint64
	trace    uint64
	failure  error
	// afterEvent runs between events.
	afterEvent func()

	processes []*process // alive, oldest first
	started   int
	// disks holds, for each party, the disk that a restart uses.
	disks     [ident.MaxParties + 1]*disk
	snapshots [ident.MaxParties + 1][]*disk
	machines  [ident.MaxParties + 1]*machine // nil where jobs take a random time

	network
	clients
	lookout
	attackers attackers
}

func newWorld(seed uint64, im *image) *world {
	w := &world{image: im, seed: seed, rand: rand.New(rand.NewPCG(seed, 0x6f6e6365736967)), clients: newClients(im), lookout: newLookout()}
	w.appoint(sampleEvery)
	w.latency = ms
	w.related = func(a, b *process) bool { return a.peer.Party != b.peer.Party }
	w.afterEvent = func() {}
	w.size(2, 8)
	for p := range im.cluster.Everyone().All() {
		w.disks[p] = w.newDisk(im.files[p], keySet(1)<<len(im.keys)-1)
		w.snapshot(p)
	}
	w.every(reconnectPeriod, w.reconnect)
	return w
}

// appoint gives the world a new referee, which checks one share in so many
// against the nonce that it names.
func (w *world) appoint(sampleEvery int) {
	w.referee = referee.New(w.cluster, capture.Config{Binding: w.binding, Public: w.publicShare, SampleEvery: sampleEvery, Seed: w.seed})
	w.referee.Now = func() time.Duration { return w.now }
}

// size gives each lane the least stock that a party allows, and each reserve
// some blocks.
func (w *world) size(blockSize, reserveBlocks int) {
	lanes := 1
	for k := 1; k < w.cluster.Threshold; k++ {
		lanes = lanes * (w.cluster.Parties - k) / k
	}
	w.tuning = party.DefaultTuning((2*lanes + reserveBlocks) * blockSize)
	w.tuning.BlockSize, w.tuning.Cores = blockSize, 4
	if w.seed%4 == 3 { // no run carries the load that would bring this about
		w.tuning.OffloadRate = 0
	}
}

func (w *world) publicShare(u solver.Unknown) (curve.Eighth, bool) {
	shares, known := w.verification[u.Key]
	if !known {
		return curve.Eighth{}, false
	}
	return shares[u.Party-1], true
}

func (w *world) wallClock() time.Time { return epoch.Add(w.now + w.wallSkew) }

func (w *world) after(d time.Duration, run func()) {
	if w.events++; w.events == maxEvents {
		w.fail(ErrRunaway, "%d events, of which %d are pending", w.events, len(w.agenda))
	}
	heap.Push(&w.agenda, &event{at: w.now + d, order: w.events, run: run})
}

func (w *world) every(period time.Duration, run func()) {
	w.after(period, func() {
		run()
		w.every(period, run)
	})
}

// runUntil runs events until done, which is asked every few milliseconds, is
// true. It reports false if the limit or a failure comes first.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); {
		if w.now >= end || w.failed() {
			return false
		}
		w.run(min(5*ms, end-w.now))
	}
	return true
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for !w.failed() && w.agenda[0].at <= end {
		e := heap.Pop(&w.agenda).(*event)
		w.now = e.at
		e.run()
		w.afterEvent()
	}
	if !w.failed() {
		w.now = end
	}
}

func (w *world) failed() bool { return w.failure != nil || w.referee.Err() != nil }

func (w *world) fail(err error, format string, args ...any) {
	if !w.failed() {
		w.failure = fmt.Errorf("%w: %s", err, fmt.Sprintf(format, args...))
	}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// note mixes something that a process did, and when, into the trace.
func (w *world) note(p *process, what []byte) {
	for _, x := range [...]uint64{uint64(w.now), uint64(p.id)<<32 | uint64(crc32.Checksum(what, castagnoli))} {
		w.trace = (w.trace ^ x) * 0x9e3779b97f4a7c15
		w.trace ^= w.trace >> 29
	}
}

func (w *world) say(format string, args ...any) {
	if w.log != nil {
		_, _ = fmt.Fprintf(w.log, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

// upTo is a duration from zero to limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(limit) + 1))
}

// anyScale is a duration up to limit, as likely to be tiny as to be large.
func (w *world) anyScale(limit time.Duration) time.Duration { return w.upTo(limit >> w.rand.IntN(8)) }

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

// someParties picks n of the parties in a set, or all if it has no more.
func (w *world) someParties(from ident.PartySet, n int) ident.PartySet {
	for from.Len() > n {
		from = from.Without(pick(w, slices.Collect(from.All())...))
	}
	return from
}

// all returns the live processes for which match is true, oldest first.
func (w *world) all(match func(*process) bool) []*process {
	return slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return !match(p) })
}

func (w *world) runsOf(party ident.Party) []*process {
	return w.all(func(p *process) bool { return p.peer.Party == party })
}

func (w *world) parties() []*process { return w.all(func(p *process) bool { return p.peer.IsParty() }) }

func (w *world) coordinators() []*process { return w.runsOf(0) }
