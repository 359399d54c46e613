package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// readyLink has a stream that sends nothing. It must be made in a bubble, which it leaves idle.
func readyLink(t *testing.T, slack time.Duration) *link {
	l, stream := newLink("http://coordinator", &Config{Failover: DefaultFailover}, func() {}), &Stream{}
	stream.ctx, stream.end = context.WithCancelCause(context.Background())
	stream.news.Store(&news{ready: true})
	stream.slack.Store(int64(slack))
	l.state.Store(&linkState{stream: stream, news: news{ready: true}})
	// The bubble's clock begins long before the real one.
	for _, m := range []*moment{&l.shunned, &l.refused, &l.signed, &lastStall} {
		m.set(time.Now().Add(-time.Hour))
	}
	t.Cleanup(func() { l.down(ErrClosed) })
	return l
}

// sendOne returns the outcomes of a new try, which is the link's next by number.
func sendOne(l *link) chan outcome {
	outcomes := make(chan outcome, 2)
	l.send(Request{}, &try{link: l, first: true, to: outcomes})
	return outcomes
}

// warnedAfter is how long a try waits before its call is sent elsewhere, with a heartbeat in each period.
func warnedAfter(l *link, heartbeat time.Duration) time.Duration {
	for sent, outcomes := time.Now(), sendOne(l); ; l.receive(nil) {
		select {
		case <-outcomes:
			return time.Since(sent)
		case <-time.After(heartbeat):
		}
	}
}

func TestWhenACallIsSentElsewhere(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	for name, c := range map[string]struct {
		slack, trip, latency, heartbeat time.Duration
		from, to                        time.Duration
		health                          health
	}{
		"silent":                    {0, 0, 0, never, 100 * ms, 100 * ms, silent},
		"silent and far":            {0, 70 * ms, 0, never, 170 * ms, 170 * ms, silent},
		"silent and crowded":        {500 * ms, 0, 0, never, 600 * ms, 600 * ms, silent},
		"signs nothing":             {0, 0, 0, 40 * ms, 300 * ms, 350 * ms, suspected},
		"signs nothing, and is far": {0, 70 * ms, 0, 140 * ms, 300 * ms, 350 * ms, suspected},
		"has been slow before":      {0, 0, 400 * ms, 40 * ms, 800 * ms, 850 * ms, suspected},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := readyLink(t, c.slack)
			l.roundTrip.Store(int64(c.trip))
			if c.latency > 0 { // a quiet client learns it from one answer
				sendOne(l)
				for range c.latency / c.heartbeat {
					time.Sleep(c.heartbeat)
					l.receive(nil)
				}
				l.receive([]Answer{{Ref: 0}})
			}
			waited := warnedAfter(l, c.heartbeat)
			if h, _ := l.health(); waited < c.from || waited > c.to || h != c.health {
				t.Errorf("%s: after %v, with health %d", name, waited, h)
			}
		})
	}
}

// The link gets a call in each millisecond, and signs each after 50.
func TestNewCallsLeaveBeforeOldOnesAreSentTwice(t *testing.T) {
	const latency, fault = 50, 500
	for name, c := range map[string]struct {
		signs func(ref int) bool // once the fault has begun
		want  health
	}{
		"a few are slow":          {func(ref int) bool { return ref%20 != 0 }, healthy},
		"only repeats are signed": {func(ref int) bool { return ref%20 == 0 }, late},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := readyLink(t, 0)
			for now := range fault + 2*latency {
				sendOne(l)
				if ref := now - latency; ref >= 0 && (now < fault || c.signs(ref)) {
					l.receive([]Answer{{Ref: uint64(ref)}})
				}
				time.Sleep(time.Millisecond)
			}
			if h, _ := l.health(); h != c.want || l.refused.age() < time.Minute {
				t.Errorf("%s: health %d, and a call was sent elsewhere %v ago", name, h, l.refused.age())
			}
			// Only a refusal from one that has fallen behind sends all calls elsewhere.
			l.receive([]Answer{{Ref: fault + latency, Refusal: &Refusal{Code: ErrRetry}}})
			if h, _ := l.health(); (h == suspected) != (c.want == late) {
				t.Errorf("%s: health %d after a refusal", name, h)
			}
		})
	}
}

func TestSlackDoesNotExcuseACoordinatorThatSignsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := readyLink(t, time.Second)
		l.signed.set(time.Now())
		for _, want := range []bool{true, false} {
			time.Sleep(giveUpAfter * 3 / 4)
			if l.refuse(); l.hopeful(time.Now(), 0) != want {
				t.Errorf("%v after its last signature, hopeful is %v", l.signed.age(), !want)
			}
		}
	})
}

func TestALinkIsNotReleasedWhileAnAnswerMayCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := readyLink(t, time.Minute)
		l.stop, l.restUntil = func() {}, time.Now().Add(restFor)
		sendOne(l)
		for _, open := range []bool{true, false} {
			time.Sleep(overdue * 3 / 4)
			if l.release(); (l.stop != nil) != open {
				t.Errorf("%v after a try, open is %v", time.Since(l.tries.sentAt), !open)
			}
		}
	})
}
