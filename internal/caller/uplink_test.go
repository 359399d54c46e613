package caller

import (
	"testing"
	"time"
)

// uplink is a model whose connections share one thin way out.
type uplink struct {
	*model
	perByte, free time.Duration
}

func (u *uplink) queue(conn *Conn, size int, leave func()) {
	u.free = max(u.free, u.time) + time.Duration(size)*u.perByte
	u.after(u.free-u.time, func() {
		if !conn.closed {
			leave()
		}
	})
}

func (u *uplink) Send(t *Try)     { u.queue(t.Conn, t.Call.Size, func() { u.model.Send(t) }) }
func (u *uplink) Ping(conn *Conn) { u.queue(conn, 100, func() { u.model.Ping(conn) }) }

func TestACallerRecoversFromAStallOfItsThinUplink(t *testing.T) {
	tenSeeds(t, func(t *testing.T, seed uint64) {
		for _, stall := range []time.Duration{300 * ms, time.Second, 3 * time.Second} {
			for _, places := range [][]time.Duration{{2 * ms}, {2 * ms, 2 * ms}, {20 * ms, 20 * ms, 70 * ms}} {
				const perSecond = 180 // which fills 70% of it
				u := &uplink{model: newModel(seed, places...), perByte: time.Second * 70 / 100 / perSecond / 600}
				u.driver = u
				before := u.run(5*time.Second, perSecond)[perSecond : 4*perSecond]
				u.free = u.time + stall
				u.run(10*stall+5*time.Second, perSecond)
				after := u.run(5*time.Second, perSecond)
				if u.run(3*time.Second, 0); late(before) > 0 || late(after) > 0 {
					t.Errorf("seed %d, %v, a stall of %v: %d calls were late before it, and %d of %d long after", seed, places, stall, late(before), late(after), len(after))
				}
			}
		}
	})
}

// sharedUplink is a model whose connections share a thin way out fairly. One that is closed takes no more of it.
type sharedUplink struct {
	*model
	perMS, carried int
	busy           []*Conn
	parcels        map[*Conn][]*parcel
}

type parcel struct {
	size  int
	leave func()
}

func (u *sharedUplink) queue(conn *Conn, size int, leave func()) {
	if len(u.parcels[conn]) == 0 {
		u.busy = append(u.busy, conn)
	}
	u.parcels[conn] = append(u.parcels[conn], &parcel{size, leave})
}

func (u *sharedUplink) flow() {
	for left := u.perMS; left > 0 && len(u.busy) > 0; {
		conn := u.busy[0]
		if u.busy = u.busy[1:]; conn.closed {
			continue
		}
		p := u.parcels[conn][0]
		n := min(left, p.size)
		left, p.size, u.carried = left-n, p.size-n, u.carried+n
		if p.size == 0 {
			u.parcels[conn] = u.parcels[conn][1:]
			p.leave()
		}
		if len(u.parcels[conn]) > 0 {
			u.busy = append(u.busy, conn)
		}
	}
	u.after(ms, u.flow)
}

func (u *sharedUplink) Send(t *Try)     { u.queue(t.Conn, t.Call.Size, func() { u.model.Send(t) }) }
func (u *sharedUplink) Ping(conn *Conn) { u.queue(conn, 100, func() { u.model.Ping(conn) }) }

// afterStall stalls a shared uplink that is so many percent full, and counts the calls that are late a minute on.
func afterStall(seed uint64, percent int) int {
	const perSecond = 180
	u := &sharedUplink{model: newModel(seed, 20*ms, 20*ms, 70*ms), parcels: map[*Conn][]*parcel{}}
	whole := perSecond * u.size / 10 / percent
	u.driver, u.perMS = u, whole
	u.flow()
	u.run(5*time.Second, perSecond)
	u.perMS = 0
	u.run(time.Second, perSecond)
	u.perMS = whole
	u.run(time.Minute, perSecond)
	after := u.run(5*time.Second, perSecond)
	u.run(3*time.Second, 0)
	return late(after)
}

func TestACallerRecoversFromAStallOfItsSharedUplink(t *testing.T) {
	tenSeeds(t, func(t *testing.T, seed uint64) {
		for _, percent := range []int{75, 85} {
			if late := afterStall(seed, percent); late > 0 {
				t.Errorf("seed %d: %d%% full, %d calls are late", seed, percent, late)
			}
		}
	})
}

// A message may have to go twice: in a try that moves before the jam shows, and in the next.
func TestABurstThatFillsAThinUplinkIsAllSigned(t *testing.T) {
	for _, c := range []struct{ calls, size, megabits int }{{32, 60000, 5}, {32, 60000, 1}, {200, 60000, 5}, {2000, 1500, 5}, {5000, 600, 2}} {
		for _, places := range [][]time.Duration{{2 * ms}, {2 * ms, 2 * ms}, {20 * ms, 20 * ms, 70 * ms}} {
			u := &sharedUplink{model: newModel(1, places...), perMS: 125 * c.megabits, parcels: map[*Conn][]*parcel{}}
			u.driver, u.size = u, c.size
			u.flow()
			u.run(time.Second, 0)
			once := time.Duration(c.calls*c.size/u.perMS) * ms
			for range c.calls {
				u.begin(Sign, 4*once)
			}
			u.run(4*once, 0)
			signed, last := 0, time.Duration(0)
			for _, e := range u.calls {
				if e.ended != never {
					signed, last = signed+1, max(last, e.ended-e.began)
				}
			}
			if t.Logf("%+v, %v: %d signed in %v, with %d bytes; the link carries them in %v", c, places, signed, last, u.carried, once); signed < c.calls {
				t.Fail()
			}
		}
	}
}

// Answers that take longer than their coordinators expect pass for a jam.
func TestAStandbyIsSentTheWholeLoadInASeemingJam(t *testing.T) {
	w := newModel(1, ms, ms)
	for _, p := range w.places {
		p.takes = 140 * ms
	}
	w.run(3*time.Second, rate)
	w.places[0].dead = true
	w.run(100*ms, rate)
	calls := w.run(time.Second, rate)
	if w.run(time.Second, 0); !w.jammed() || late(calls) > 0 {
		t.Errorf("%d calls after the failover were late; jammed: %v", late(calls), w.jammed())
	}
}
