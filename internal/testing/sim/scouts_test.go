package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// spendIn is nil unless the parcel has one.
func spendIn(pc parcel) *wire.Spend {
	if pc.kind != wire.TypeSpend {
		return nil
	}
	m, _ := wire.Decode(pc.encoded)
	return m.(*wire.Spend)
}

// Penalties fade within seconds, and the load would then go back to the nearest lane and be held up again.
func TestPartiesThatWithholdGetOnlyScoutsUntilTheySignAgain(t *testing.T) {
	t.Parallel()
	const found, mended, trusted = promise, 16 * time.Second, 80 * time.Second
	risked, given := 0, 0
	c := loadCase{seconds: 1, prepare: func(l *loaded) { l.rate = steadily(500) }}
	c.strike = func(l *loaded) {
		l.mute = set(1, 4, 6)
		l.filter = func(pc parcel) bool {
			if m := spendIn(pc); m != nil && len(m.Items) > 1 && set(1, 4, 6).Has(pc.to.owner.peer.Party) {
				if since := l.now - l.start; since > mended {
					given++
				} else if since > found {
					risked += len(m.Items)
				}
			}
			return l.carry(pc)
		}
		l.after(mended, func() { l.mute = 0 })
	}
	c.goesOn = func(l *loaded) bool { return given == 0 && l.now-l.start < trusted }
	l := c.mustRun(t, 1)
	if risked > 0 || given == 0 || l.shareInTime() < 0.99 {
		t.Errorf("they got %d requests in batches while they withheld, and %d batches after; %v", risked, given, l.figures(&c))
	}
}

// Each coordinator here gets two calls in a beat, which are too few to give each lane one.
func TestFewCallsStayInTimeWhenThreePartiesBeginToWithhold(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster under load")
	}
	t.Parallel()
	const allowed = 10 * estateRate / 100
	r := play(1, shape{4, machines, frost.FROST3}, Options{coordinators: machines}, func(w *world) {
		e := w.newEstate()
		calls := e.load(time.Second)
		w.filter = func(pc parcel) bool {
			return (pc.kind != wire.TypeShares || !set(1, 4, 6).Has(pc.from().peer.Party)) && e.carry(pc)
		}
		late, _ := e.tardy(append(calls, e.load(time.Second)...))
		t.Logf("%d calls were late", late)
		w.require(late <= allowed, "%d calls were late, and %d may be", late, allowed)
	})
	if r.Err != nil {
		t.Error(r.Err)
	}
}

func TestBatchesThatAreLostInASurgeAreSignedInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs at a real rate")
	}
	t.Parallel()
	const every, losses = 100 * ms, 6
	lost := time.Duration(0)
	c := loadCase{seconds: 1, prepare: idle, strike: func(l *loaded) {
		l.rate = steadily(0.8 * cellRate)
		l.filter = func(pc parcel) bool {
			if m := spendIn(pc); m != nil && !m.Backlog && lost < losses && l.now-l.start > (lost+1)*every {
				lost++
				return false
			}
			return l.carry(pc)
		}
	}}
	if l := c.mustRun(t, 1); lost < losses || l.shareInTime() < 0.99 || len(l.refusals) > 0 {
		t.Errorf("%d batches were lost: %v, and it refused %v", lost, l.figures(&c), l.refusals)
	}
}
