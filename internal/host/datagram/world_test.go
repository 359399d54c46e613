package datagram

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/crypto/seal"
)

const (
	ms       = time.Millisecond
	patience = 700 * ms
)

// world is a seeded clock with a queue of events.
type world struct {
	t      testing.TB
	now    time.Duration
	rand   *rand.Rand
	events events
	made   int
}

type event struct {
	at     time.Duration
	number int
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].number < e[j].number
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func newWorld(t testing.TB, seed uint64) *world {
	return &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: time.Second}
}

func (w *world) after(d time.Duration, run func()) {
	w.made++
	heap.Push(&w.events, event{w.now + d, w.made, run})
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.run()
	}
	w.now = end
}

// every runs f for a while.
func (w *world) every(period, total time.Duration, f func()) {
	for d := time.Duration(0); d < total; d += period {
		w.after(d, f)
	}
}

// road is one direction of a network.
type road struct {
	*world
	delay, jitter             time.Duration
	loss, reorder, duplicates float64
	burst                     int  // packets lost together
	room                      int  // in each socket
	mtu                       int  // of a datagram
	rate, buffer              int  // of the bottleneck, in bytes a second and bytes
	carriesTLS                bool // through the bottleneck too

	dropping       int
	freeAt         time.Duration
	bytes, dropped int
}

func (r *road) chance(p float64) bool { return p > 0 && r.rand.Float64() < p }

func (r *road) carry(size int, arrive func()) {
	if size > r.mtu {
		return
	}
	r.bytes += size
	if r.chance(r.loss) {
		r.dropping = max(r.burst, 1)
	}
	if r.dropping > 0 {
		r.dropping--
		return
	}
	wait, fits := r.enqueue(size)
	if !fits {
		r.dropped += size
		return
	}
	wait += r.delay
	if r.jitter > 0 {
		wait += time.Duration(r.rand.Int64N(int64(r.jitter)))
	}
	if r.chance(r.reorder) {
		wait += 10 * ms
	}
	r.after(wait, arrive)
	if r.chance(r.duplicates) {
		r.after(wait+ms, arrive)
	}
}

// enqueue returns how long a packet takes through the bottleneck, unless that is full.
func (r *road) enqueue(size int) (wait time.Duration, fits bool) {
	if r.rate == 0 {
		return 0, true
	}
	wait = max(r.freeAt-r.now, 0)
	if wait.Seconds()*float64(r.rate) > float64(r.buffer) {
		return 0, false
	}
	wait += time.Duration(size) * time.Second / time.Duration(r.rate)
	r.freeAt = r.now + wait
	return wait, true
}

// end is a session on a road, beside a TLS connection.
type end struct {
	*Session
	*world
	peer      *end
	road      *road
	observer  *Observer
	alarm     time.Duration
	frozen    []func() // what waits while the process is paused
	tlsBytes  int
	tlsLoss   float64 // of its segments, each of which then holds up all behind it
	full      bool    // it takes no messages
	tlsFreeAt time.Duration

	sentAt             []time.Duration
	sizes              []int
	delays             []time.Duration // of what the peer sent
	observed, gotBytes int
}

// connect makes a session over two copies of a road.
func (w *world) connect(class Class, r road) (a, b *end) {
	r.world = w
	if r.mtu == 0 {
		r.mtu = 1472
	}
	a, b = &end{world: w, observer: NewObserver()}, &end{world: w}
	a.peer, b.peer, b.observer = b, a, a.observer
	for side, e := range []*end{a, b} {
		e.road, e.alarm = new(r), Never
		var secret seal.Key
		binary.BigEndian.PutUint64(secret[:], w.rand.Uint64())
		e.Session = New(Config{Side(side), class, secret, e.emit, w.now + patience, r.room, nil})
	}
	a.settle()
	b.settle()
	return a, b
}

func (e *end) observe(message []byte) {
	e.check(message, e.observed)
	e.observed++
}

func (e *end) emit(datagrams []byte, size int) {
	for d := range slices.Chunk(slices.Clone(datagrams), size) {
		e.observer.Datagram(e.side, d, e.observe)
		e.road.carry(len(d), func() { e.peer.do(func() { e.peer.Receive(e.now, d) }) })
	}
}

func (e *end) do(f func()) {
	if e.frozen != nil {
		e.frozen = append(e.frozen, f)
		return
	}
	f()
	e.settle()
}

func (e *end) freeze(d time.Duration) {
	e.frozen = []func(){}
	e.after(d, func() {
		waiting := e.frozen
		e.frozen = nil
		for _, f := range waiting {
			e.do(f)
		}
	})
}

func (e *end) settle() {
	if !e.full {
		e.Take(e.deliver)
	}
	if at := e.Poll(e.now); at < e.alarm {
		if at <= e.now {
			e.t.Fatalf("the deadline %v is not after %v", at, e.now)
		}
		e.alarm = at
		e.after(at-e.now, func() {
			if e.alarm == at {
				e.alarm = Never
				e.do(func() {})
			}
		})
	}
	if err := e.Err(); err != nil {
		e.t.Fatal(err)
	}
	e.writeTLS(e.Write(nil))
}

func (e *end) writeTLS(frames []byte) {
	e.tlsBytes += len(frames)
	for len(frames) > 0 {
		frame := frames[frameHeader:][:binary.BigEndian.Uint32(frames)]
		frames = frames[frameHeader+len(frame):]
		e.observer.Frame(e.side, frame, e.observe)
		wait := e.road.delay
		for range len(frame)/1448 + 1 {
			if e.road.chance(e.tlsLoss) {
				wait += 2*e.road.delay + 20*ms
			}
		}
		if e.road.carriesTLS {
			queued, fits := e.road.enqueue(len(frame))
			if !fits {
				queued = 200 * ms // the kernel's least timeout
			}
			wait += queued
		}
		e.tlsFreeAt = max(e.tlsFreeAt, e.now+wait)
		e.after(e.tlsFreeAt-e.now, func() { e.peer.do(func() { e.peer.readTLS(frame) }) })
	}
}

func (e *end) readTLS(frame []byte) {
	_, known := e.ID()
	if e.Control(e.now, frame); !known {
		e.Aim(e.now)
	}
}

// noise has no zeros, since a message cannot start with one.
var noise = func() []byte {
	b := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return bytes.ReplaceAll(b, []byte{0}, []byte{1})
}()

func body(number, size int) []byte { return noise[number%(1<<16):][:size:size] }

// check fails the test unless a message is the given one of those that e sent.
func (e *end) check(message []byte, number int) {
	if number >= len(e.sizes) || !bytes.Equal(message, body(number, e.sizes[number])) {
		e.t.Fatalf("message %d is wrong", number)
	}
}

func (e *end) deliver(message []byte) {
	e.peer.check(message, len(e.delays))
	e.delays = append(e.delays, e.now-e.peer.sentAt[len(e.delays)])
	e.gotBytes += len(message)
}

func (e *end) send(size int) {
	e.do(func() {
		frame := append(binary.BigEndian.AppendUint32(nil, uint32(size)), body(len(e.sizes), size)...)
		e.sentAt, e.sizes = append(e.sentAt, e.now), append(e.sizes, size)
		e.writeTLS(e.Write(frame))
	})
}

// converse sends a busy coordinator's batches one way and shares the other, and lets them arrive.
func converse(a, b *end, d time.Duration) {
	a.every(12500*time.Microsecond, d, func() { a.send(7000 + a.rand.IntN(14000)) })
	a.every(12500*time.Microsecond, d, func() { b.send(1 + a.rand.IntN(3000)) })
	a.run(d + 10*time.Second)
	for _, e := range []*end{a, b} {
		if len(e.peer.delays) != len(e.sizes) || e.observed != len(e.sizes) {
			a.t.Fatalf("of %d messages, %d arrived and %d were observed: %+v", len(e.sizes), len(e.peer.delays), e.observed, e.Stats())
		}
	}
}

func quantile(delays []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(delays))[int(q*float64(len(delays)-1))]
}
