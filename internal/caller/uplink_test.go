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

// Conclude comes too late after a second, when a coordinator drops the try.
func (u *uplink) Conclude(t *Try, taken bool) {
	said := u.time
	u.queue(t.Conn, 20, func() { u.model.Conclude(t, taken && u.time-said < time.Second) })
}

// A call's word that it took its answer waits behind later calls. A hand-over would wait there too, and is as large as the call.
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
