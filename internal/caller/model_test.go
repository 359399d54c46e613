package caller

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

var errRefused, errReset = errors.New("refused"), errors.New("reset")

// model drives a machine against coordinators that only keep time. The simulator's
// tests drive it against real ones.
type model struct {
	*Machine
	time   time.Duration
	agenda map[time.Duration][]func()
	random *rand.Rand
	places []*place
	size   int // of each call

	calls []*errand
	tries int
}

// place is a coordinator and the path to it.
type place struct {
	roundTrip, takes time.Duration
	news             News
	dead             bool            // nothing arrives
	upload           time.Duration   // that a try takes to leave the caller
	loss             float64         // of packets, each of which holds its connection up for 200 ms
	signs            func(*Try) bool // nil for all
	refuses          bool
	sheds            float64 // the share of tries that it refuses
	tries            int
	conns            []*Conn
}

// pipe is a connection, which keeps its order each way.
type pipe struct {
	free [2]time.Duration
	lost [2]time.Duration // when loss was last drawn; all that leaves in a millisecond shares a packet
	owed int

	stalled bool // nothing gets through to the coordinator
}

type errand struct {
	Call
	began, ended time.Duration
}

func newModel(seed uint64, roundTrips ...time.Duration) *model {
	w := &model{size: 600, agenda: map[time.Duration][]func(){}, random: rand.New(rand.NewPCG(seed, 1))}
	for _, roundTrip := range roundTrips {
		w.places = append(w.places, &place{roundTrip: roundTrip, takes: 40 * ms, news: News{Stamp: "s", Ready: true, Expected: 40 * ms}})
	}
	w.Machine = New(Config{Links: len(roundTrips), Failover: 70 * ms, Seed: seed}, w, 0)
	return w
}

func (w *model) after(d time.Duration, f func()) {
	at := w.time + max(d, ms).Round(ms)
	w.agenda[at] = append(w.agenda[at], f)
}

// run goes on for a time, and returns the calls that it began.
func (w *model) run(length time.Duration, perSecond float64) []*errand {
	before := len(w.calls)
	for end := w.time + length; w.time < end; w.time += ms {
		for _, f := range w.agenda[w.time] {
			f()
		}
		if delete(w.agenda, w.time); w.time >= w.Due() {
			w.Tick(w.time)
		}
		for n := perSecond/1000 + w.random.Float64(); n >= 1; n-- {
			w.begin(Sign, 2*time.Second)
		}
	}
	return w.calls[before:]
}

func (w *model) begin(kind Kind, timeout time.Duration) *errand {
	e := &errand{Call: Call{Kind: kind, Size: w.size, Deadline: w.time + timeout}, began: w.time, ended: never}
	e.Owner, w.calls = e, append(w.calls, e)
	w.Start(w.time, &e.Call)
	w.after(timeout, func() {
		if !e.Over() {
			w.Quit(w.time, &e.Call)
		}
	})
	return e
}

// carry takes something to the coordinator (way 0) or back (way 1).
func (w *model) carry(conn *Conn, way int, arrive func()) {
	p, line := w.places[conn.Link], pipeOf(conn)
	at := w.time + p.roundTrip/2
	if line.lost[way] != w.time && w.random.Float64() < p.loss {
		at += 200 * ms
	}
	line.free[way], line.lost[way] = max(line.free[way], at), w.time
	if !p.dead && (way == 1 || !line.stalled) {
		w.after(line.free[way]-w.time, func() {
			if !conn.closed && (way == 1 || !p.dead) {
				arrive()
			}
		})
	}
}

func pipeOf(conn *Conn) *pipe {
	line, _ := conn.Owner.(*pipe)
	return line
}

func (w *model) batch(conn *Conn, answers func()) {
	news := w.places[conn.Link].news
	w.carry(conn, 1, func() {
		w.Heard(w.time, conn, news)
		answers()
	})
}

func (w *model) heartbeat(conn *Conn) {
	if pipeOf(conn).owed > 0 {
		w.batch(conn, func() {})
	}
	if !conn.closed {
		w.after(45*ms, func() { w.heartbeat(conn) })
	}
}

func (w *model) Dial(conn *Conn) {
	p := w.places[conn.Link]
	conn.Owner, p.conns = &pipe{}, append(p.conns, conn)
	if p.dead {
		w.after(3*time.Second, func() { w.Closed(w.time, conn, errReset, false) })
		return
	}
	var news News // as the greeting leaves
	w.after(3*p.roundTrip/2, func() { news = p.news })
	w.after(2*p.roundTrip, func() {
		w.Opened(w.time, conn, Greeting{News: news, Took: 2 * p.roundTrip})
		w.heartbeat(conn)
	})
}

func (w *model) Send(t *Try) {
	conn, p := t.Conn, w.places[t.Conn.Link]
	w.tries, p.tries = w.tries+1, p.tries+1
	if line := pipeOf(conn); p.upload > 0 {
		line.free[0] = max(line.free[0], w.time+p.roundTrip/2) + p.upload
	}
	w.carry(conn, 0, func() {
		if p.refuses || p.sheds > 0 && w.random.Float64() < p.sheds {
			w.batch(conn, func() { w.Answered(conn, t.Ref, Retry, errRefused) })
			return
		}
		if pipeOf(conn).owed++; p.signs != nil && !p.signs(t) {
			return
		}
		w.after(p.takes, func() {
			pipeOf(conn).owed--
			w.batch(conn, func() {
				if c := w.Answered(conn, t.Ref, Signed, nil); c != nil {
					w.Checked(w.time, c, nil)
				}
			})
		})
	})
}

func (w *model) Ping(conn *Conn) { w.carry(conn, 0, func() { w.batch(conn, func() {}) }) }

func (w *model) Finish(c *Call, _ error) {
	e, _ := c.Owner.(*errand)
	e.ended = w.time
}

func (*model) HangUp(*Conn)            {}
func (*model) Ended(*Try, bool, error) {}
func (*model) Changed()                {}

// reset breaks a coordinator's connections.
func (w *model) reset(p *place) {
	for _, conn := range slices.Clone(p.conns) {
		w.Closed(w.time, conn, errReset, false)
	}
}

func late(calls []*errand) (n int) {
	for _, e := range calls {
		if e.ended-e.began > promise {
			n++
		}
	}
	return n
}

func tenSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(10) {
		test(t, seed)
	}
}
