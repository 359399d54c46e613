package presence_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

const oneWay = 15 * time.Millisecond

// station is a process that only beats.
type station struct {
	peer  ident.Peer
	host  *hosttest.Host
	links *presence.Links
	ready bool
	rate  uint32
	mute  bool
}

func newStation(party ident.Party, run byte) *station {
	s := &station{peer: ident.Peer{Party: party, Incarnation: ident.Incarnation{run}}, host: hosttest.New(0)}
	s.host.Skip(time.Duration(party) * time.Hour) // no two clocks agree
	s.links = presence.NewLinks(s.host, func(*presence.Link) wire.Beat { return wire.Beat{Ready: s.ready, Rate: s.rate} })
	host.Every(s.host, presence.Period, s.links.Tick)
	return s
}

func link(a, b *station) {
	a.links.Up(b.peer)
	b.links.Up(a.peer)
}

func (s *station) sees(o *station) bool { return s.links.Find(o.peer).Alive(s.host.Now()) }

// pass lets time go by, with each beat taking oneWay.
func pass(d time.Duration, stations ...*station) {
	for range d / time.Millisecond {
		for _, from := range stations {
			for _, sent := range from.host.Outbox {
				for _, to := range stations {
					if beat, ok := sent.Message.(*wire.Beat); ok && to.peer == sent.To && !from.mute {
						to.host.After(oneWay, func() { to.links.Take(to.links.Find(from.peer), beat) })
					}
				}
			}
			from.host.Outbox = nil
		}
		for _, s := range stations {
			s.host.Advance(time.Millisecond)
		}
	}
}

func TestPeersLearnTheRoundTrip(t *testing.T) {
	a, b := newStation(1, 1), newStation(2, 2)
	link(a, b)
	if pass(oneWay+time.Millisecond, a, b); a.sees(b) {
		t.Error("a link is alive before a beat has gone both ways")
	}
	pass(3*time.Second, a, b)
	l := a.links.Find(b.peer)
	if !a.sees(b) || (l.RoundTrip-2*oneWay).Abs() > time.Millisecond || l.Lag(a.host.Now()) > oneWay {
		t.Errorf("alive %v, round trip %v, lag %v", a.sees(b), l.RoundTrip, l.Lag(a.host.Now()))
	}
	if a.links.Down(b.peer); l.Alive(a.host.Now()) || a.sees(b) || len(a.links.All()) != 0 {
		t.Error("a link that went down is alive")
	}
}

func TestBothEndsNoticeAOneWayCut(t *testing.T) {
	a, b := newStation(1, 1), newStation(2, 2)
	link(a, b)
	pass(time.Second, a, b)
	a.mute = true
	if pass(1200*time.Millisecond, a, b); a.sees(b) || b.sees(a) {
		t.Errorf("the mute end sees a link: %v; the deaf end: %v", a.sees(b), b.sees(a))
	}
	pass(time.Minute, a, b)
	a.mute = false
	if pass(500*time.Millisecond, a, b); !a.sees(b) || !b.sees(a) {
		t.Error("the link did not come back")
	}
}

func TestOldAndImpossibleBeatsAreIgnored(t *testing.T) {
	a, b := newStation(1, 1), newStation(2, 2)
	link(a, b)
	pass(time.Second, a, b)
	l := a.links.Find(b.peer)
	replayed, prophetic := l.Beat, l.Beat
	prophetic.Sent, prophetic.Echo = prophetic.Sent+1, a.host.Now()+time.Second
	if a.links.Take(l, &replayed) || a.links.Take(l, &prophetic) {
		t.Error("one was taken")
	}
	idle := l.Beat
	idle.Sent, idle.Next = idle.Sent+1, time.Hour
	a.links.Take(l, &idle)
	if a.host.Advance(2 * time.Second); a.sees(b) {
		t.Error("a peer excused itself for an hour")
	}
}

func TestAmongForksTheReadyThenTheOldestIsBest(t *testing.T) {
	a, old, young := newStation(1, 1), newStation(2, 2), newStation(2, 3)
	link(a, old)
	link(a, young)
	expect := func(want *station, replaced bool) {
		t.Helper()
		pass(2*time.Second, a, old, young)
		if best := a.links.Best(2); best == nil || best.Peer != want.peer || a.links.Replaced(old.peer) != replaced {
			t.Errorf("best is %+v, and the old one is replaced: %v", best, a.links.Replaced(old.peer))
		}
	}
	expect(old, false)
	young.ready = true
	expect(young, false)
	old.ready = true
	expect(old, false)
	old.mute = true
	expect(young, true)
	young.mute = true
	if pass(2*time.Second, a, old, young); a.links.Best(2) != nil || a.links.Replaced(old.peer) {
		t.Error("a silent party has a best link")
	}
}

func TestAlarmsCountEpisodesAndLapse(t *testing.T) {
	h := hosttest.New(0)
	alarms := presence.NewAlarms(h)
	for _, gap := range []time.Duration{0, time.Second, time.Second, time.Second, time.Minute} {
		h.Advance(gap)
		alarms.Raise(status.Forked, 3, "two runs")
	}
	h.Advance(59 * time.Minute)
	alarms.Raise(status.Forked, 4, "two runs")
	if got := alarms.Status(); len(got) != 2 || got[0].Count != 2 || got[0].AgeSeconds != 59*60 || strings.Count(h.Logged(), "about_party=3") != 2 {
		t.Errorf("got %+v and the log:\n%s", got, h.Logged())
	}
	if h.Advance(time.Minute); len(alarms.Status()) != 1 {
		t.Errorf("an hour later: %+v", alarms.Status())
	}
}

func TestFadingHalvesAndMeasuresARate(t *testing.T) {
	f := presence.Fading{HalfLife: time.Second}
	if f.Add(0, 8); f.Value(2*time.Second) != 2 {
		t.Errorf("8 became %v in two half-lives", f.Value(2*time.Second))
	}
	if f.Add(0, -20); f.Value(0) != 0 {
		t.Errorf("it fell to %v", f.Value(0))
	}
	for now := time.Duration(0); now <= 20*time.Second; now += 10 * time.Millisecond {
		f.Add(now, 3)
	}
	if got := f.PerSecond(20 * time.Second); math.Abs(got-300) > 3 {
		t.Errorf("300 a second reads as %v", got)
	}
}

func TestAKeenPeerIsMissedWithinHalfAPeriod(t *testing.T) {
	t.Run("by a coordinator", func(t *testing.T) {
		missedWithin(t, presence.Period/2, func(_, b *station) { b.peer = ident.Peer{Coordinator: 1} })
	})
	t.Run("by a fellow signer", func(t *testing.T) {
		missedWithin(t, presence.Period/2, func(a, b *station) {
			a.rate = 1
			b.rate = 1
		})
	})
}

func TestAPartyThatSignsNothingIsMissedWithinAPeriod(t *testing.T) {
	missedWithin(t, presence.Period, func(_, b *station) { b.rate = 1 })
}

func missedWithin(t *testing.T, limit time.Duration, arrange func(a, b *station)) {
	t.Helper()
	for phase := range presence.Period / time.Millisecond {
		a, b := newStation(1, 1), newStation(2, 2)
		a.ready, a.links.Keen = true, true
		arrange(a, b)
		link(a, b)
		pass(time.Second+phase*time.Millisecond, a, b)
		l := b.links.Find(a.peer)
		if quiet := l.Quiet(b.host.Now()); quiet > time.Millisecond {
			t.Fatalf("while it beats, it is %v overdue", quiet)
		}
		a.mute = true
		if pass(oneWay+limit+2*time.Millisecond, a, b); l.Quiet(b.host.Now()) == 0 {
			t.Fatalf("it fell silent %d ms into a period, and is not yet overdue", phase)
		}
	}
}
