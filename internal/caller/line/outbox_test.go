package line

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdsGapHoldsOnlyCallsThatCanWait(t *testing.T) {
	const ms = time.Millisecond
	answerAll := func(s *Stream) { time.AfterFunc(5*ms, func() { s.unanswered.Store(0) }) }
	for name, c := range map[string]struct {
		gap, period time.Duration
		edit        func(*Stream)
		want        time.Duration
	}{
		"no crowd":                     {0, 0, func(*Stream) {}, DefaultLinger},
		"a crowd":                      {32 * ms, 0, func(*Stream) {}, 32 * ms},
		"a crowd, with a pace":         {32 * ms, 16 * ms, func(*Stream) {}, 32 * ms},
		"a coordinator asks for hours": {time.Hour, 0, func(*Stream) {}, maxGap},
		"a call has moved here":        {32 * ms, 16 * ms, func(s *Stream) { s.outbox.moved = true }, 16 * ms},
		"nothing is unanswered":        {32 * ms, 0, func(s *Stream) { s.unanswered.Store(0) }, 0},
		"all is answered meanwhile":    {32 * ms, 0, answerAll, 16 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			sent := time.Now()
			s := &Stream{cfg: Config{Linger: DefaultLinger}, pace: &pacer{start: sent}, outbox: outbox{requests: make([]Request, 1)}}
			s.pace.learn(uint64(leastMargin.Microseconds()), uint32(c.period.Microseconds()))
			s.pace.learnGap(uint32(c.gap.Microseconds()))
			s.unanswered.Store(1)
			c.edit(s)
			if s.linger(sent, time.NewTimer(0)); time.Since(sent) != c.want {
				t.Errorf("%s: it waited %v, not %v", name, time.Since(sent), c.want)
			}
		})
	}
}
