package client

import (
	"context"
	"testing"
	"time"
)

// Striped connects as if to a distant coordinator, with no tend to narrow the link again.
// It returns once all the streams are open. Each try's end goes to cfg.OnTry.
func Striped(t *testing.T, cfg Config, streams int) (sendStripeful func(Request), closeOne func()) {
	c := &Client{cfg: cfg}
	c.closed, c.close = context.WithCancel(t.Context())
	l := newLink(cfg.Coordinators[0], &c.cfg, func() {})
	c.links = []*link{l}
	t.Cleanup(c.Close)
	for l.want(c, time.Now()); closeOne == nil; time.Sleep(time.Millisecond) {
		l.mu.Lock()
		ponged := l.pongs > 0
		if len(l.stripes.open) == streams-1 {
			closeOne = l.stripes.open[0].Close
		}
		l.mu.Unlock()
		if ponged {
			l.roundTrip.Store(int64(time.Second))
			l.widen(c, float64(streams-1)*firstWindow)
		}
	}
	return func(r Request) {
		r.Message = make([]byte, stripeBytes-r.size())
		l.send(r, &try{link: l, to: make(chan outcome, 2)})
	}, closeOne
}
