package apiserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/protocol/service"
)

const tick = pb.Heartbeat / 2

// beatsPerTick bounds the heartbeats of all streams together. Each costs as much as an
// answer, so with thousands of streams they would make a slow coordinator slower.
const beatsPerTick = 125

// slackFor is by how many ticks heartbeats are put off, given how many streams wait for one. It falls slowly.
func slackFor(waiting, before int) int {
	return min(max(waiting/beatsPerTick-int(pb.Heartbeat/tick), before-1, 0), int(pb.MaxSlack/tick))
}

// news is what a stream tells its client unasked.
type news struct {
	stamp string
	ready bool
}

// streams is the set of open streams. One timer serves them all, so that ten
// thousand idle ones wake nobody.
type streams struct {
	news  func() news
	slack atomic.Int32 // in ticks

	mu       sync.Mutex
	open     map[*stream]struct{}
	draining bool
}

func newStreams(news func() news) *streams {
	return &streams{news: news, open: map[*stream]struct{}{}}
}

func (set *streams) add(s *stream) *refusal {
	set.mu.Lock()
	defer set.mu.Unlock()
	if set.draining {
		return refuse(service.Retry, stopping)
	}
	set.open[s] = struct{}{}
	return nil
}

func (set *streams) remove(s *stream) {
	set.mu.Lock()
	defer set.mu.Unlock()
	delete(set.open, s)
}

// watch ticks every stream until ctx ends.
func (set *streams) watch(ctx context.Context) {
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for {
		// On the wall clock's multiples the process is often awake already.
		timer.Reset(tick - time.Duration(time.Now().UnixNano())%tick)
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		now, waiting := set.news(), 0
		set.mu.Lock()
		for s := range set.open {
			if s.tick(now) {
				waiting++
			}
		}
		set.mu.Unlock()
		set.slack.Store(int32(slackFor(waiting, int(set.slack.Load()))))
	}
}

// drain ends each stream once its calls are answered.
func (set *streams) drain() {
	set.mu.Lock()
	defer set.mu.Unlock()
	set.draining = true
	for s := range set.open {
		s.finish(refuse(service.Retry, stopping))
	}
}
