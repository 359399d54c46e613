package client

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// firstWindow is what a connection may send in a round trip when it has been
	// idle, and about what it keeps on a lossy path: ten packets.
	firstWindow = 14 << 10
	// stripeBytes go on one stream before the next has its turn.
	stripeBytes = firstWindow / 2
	maxStripes  = 32
)

// stripes are a link's further streams, each on a connection of its own. There are enough
// for a busy client's whole load to fit in their first windows, so a distant standby needs
// no warming, and a lost packet holds up few calls. The link's lock guards them.
type stripes struct {
	open      []*Stream
	opening   int
	sent      int // bytes
	restUntil time.Time
}

// pick returns the stream whose turn it is.
func (s *stripes) pick(main *Stream, size int) *Stream {
	turn := s.sent / stripeBytes % (len(s.open) + 1)
	if s.sent += size; turn == len(s.open) {
		return main
	}
	return s.open[turn]
}

func (s *stripes) close() {
	for _, stream := range s.open {
		stream.Close()
	}
	s.open = nil
}

// widen opens or closes stripes to suit a load. Only tend may call it.
func (l *link) widen(c *Client, bytesPerSecond float64) {
	need := min(int(bytesPerSecond*l.trip().Seconds()/firstWindow), maxStripes-1)
	l.mu.Lock()
	defer l.mu.Unlock()
	s, state := &l.stripes, l.state.Load()
	if n := len(s.open); n > 2*need {
		time.AfterFunc(deadAfter, s.open[n-1].Close) // when its calls have been answered
		s.open = s.open[:n-1]
	}
	for ; state.stream != nil && !state.silent && len(s.open)+s.opening < need && time.Now().After(s.restUntil); s.opening++ {
		c.keepers.Go(func() { l.stripe(state.stream.ctx) })
	}
}

// stripe holds one stream until it ends, or the link's main one does.
func (l *link) stripe(ctx context.Context) {
	stream, err := l.open(ctx, l.receive)
	l.mu.Lock()
	if l.stripes.opening--; err == nil {
		l.stripes.open = append(l.stripes.open, stream)
	}
	l.mu.Unlock()
	if err == nil {
		defer context.AfterFunc(ctx, stream.Close)()
		stream.ping() // which proves its caller
		<-stream.Done()
		err = stream.Err()
	}
	l.mu.Lock()
	l.stripes.open = slices.DeleteFunc(l.stripes.open, func(s *Stream) bool { return s == stream })
	// A coordinator that has no room for more streams is not asked again at once.
	if ctx.Err() == nil && !errors.Is(err, ErrClosed) {
		l.stripes.restUntil = time.Now().Add(maxSpareRedial)
	}
	l.mu.Unlock()
	if ctx.Err() == nil {
		l.lose(func(s *Stream) bool { return s == stream }, l.unwanted())
	}
}
