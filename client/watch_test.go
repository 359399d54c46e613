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

func TestNewCallsLeaveBeforeOldOnesAreSentTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := readyLink(t, 0)
		sendOne(l)
		outcomes := sendOne(l)
		time.Sleep(20 * time.Millisecond)
		l.receive([]Answer{{Ref: 0}})
		for _, want := range []health{healthy, late, late} {
			time.Sleep(40 * time.Millisecond)
			l.receive(nil)
			if h, _ := l.health(); h != want || len(outcomes) > 0 {
				t.Errorf("%v after a signature: health %d, %d warnings", l.signed.age(), h, len(outcomes))
			}
		}
		l.receive([]Answer{{Ref: 1}})
		if h, _ := l.health(); h != healthy {
			t.Errorf("health %d once all is signed", h)
		}
	})
}

func TestOnlyACoordinatorThatRefusesAllIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, no := readyLink(t, 0), &Refusal{Code: ErrRetry}
		sendOne(l)
		l.receive([]Answer{{Ref: 0}})
		for ref, want := range []health{healthy, suspected} {
			time.Sleep(DefaultFailover * 3 / 4)
			sendOne(l)
			l.receive([]Answer{{Ref: uint64(ref + 1), Refusal: no}})
			if h, _ := l.health(); h != want {
				t.Errorf("a refusal %v after a signature: health %d", l.signed.age(), h)
			}
		}
	})
}

func TestSlackDoesNotExcuseACoordinatorThatSignsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := readyLink(t, time.Second)
		l.signed.set(time.Now())
		for _, want := range []bool{true, false} {
			time.Sleep(giveUpAfter * 3 / 4)
			if l.refuse(); l.hopeful(time.Now(), false) != want {
				t.Errorf("%v after its last signature, hopeful is %v", l.signed.age(), !want)
			}
		}
	})
}
