package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func readyLink() (*link, *Stream) {
	l, stream := newLink("http://coordinator", DefaultFailover, func() {}), &Stream{}
	stream.news.Store(&news{ready: true})
	l.state.Store(&linkState{stream: stream, news: news{ready: true}})
	l.shunned.set(time.Now().Add(-time.Hour)) // the test's clock begins long before the real one
	return l, stream
}

func TestACallWaitsOutACrowdedCoordinatorsSlack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for slack, want := range map[time.Duration]health{0: silent, 500 * time.Millisecond: healthy} {
			l, stream := readyLink()
			stream.slack.Store(int64(slack))
			sent := time.Now()
			l.pending[1] = attempt{sent: sent}
			l.awaited.Store(true)
			l.heard.set(sent)
			time.Sleep(400 * time.Millisecond)
			waits := l.patience(sent) > 0
			if h, _ := l.health(); h != want || waits != (slack > 0) {
				t.Errorf("with a slack of %v: health %d, waits %v", slack, h, waits)
			}
			if time.Sleep(slack); l.patience(sent) > 0 {
				t.Errorf("it outwaits a slack of %v", slack)
			}
		}
	})
}

func TestAQuietClientLearnsFromOneSlowAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := readyLink()
		l.signed.set(time.Now())
		l.pending[1] = attempt{time.Now(), make(chan outcome, 1)}
		time.Sleep(400 * time.Millisecond)
		l.receive([]Answer{{Ref: 1}})
		sent := time.Now()
		time.Sleep(400 * time.Millisecond)
		l.heard.set(time.Now()) // a heartbeat
		if l.patience(sent) <= 0 {
			t.Error("a call that is no slower than the last would be sent twice")
		}
	})
}

func TestSlackDoesNotExcuseACoordinatorThatSignsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, stream := readyLink()
		stream.slack.Store(int64(time.Second))
		l.signed.set(time.Now())
		for _, want := range []bool{true, false} {
			time.Sleep(giveUpAfter * 3 / 4)
			if l.refuse(); l.hopeful(time.Now()) != want {
				t.Errorf("%v after its last signature, hopeful is %v", l.signed.age(), !want)
			}
		}
	})
}
