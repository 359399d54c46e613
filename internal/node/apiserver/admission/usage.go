package admission

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
)

// savedUp is how much of its rate a client that has been quiet may use at once.
const savedUp = time.Second

// pollsEarned is how many polls of a client's own job store each request pays for. A job takes up to that many.
const pollsEarned = 4

// meter counts what one of a gateway's clients asks for, with all its tokens, and holds it to its rate limit.
type meter struct {
	limit                         atomic.Int64 // requests a second, or zero for none
	requests, limited, signatures atomic.Uint64

	mu      sync.Mutex
	paidOff time.Time // when the limit will have covered all that was taken
	polls   int       // that are paid for
}

// take reports whether the client is within its limit, and if so charges it. A batch is taken whole,
// however large, and later calls wait the longer. One that was taken in part might never be finished.
func (m *meter) take(requests int, now time.Time) bool {
	limit := m.limit.Load()
	if limit == 0 {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	owed := max(m.paidOff.Sub(now), 0)
	if owed >= savedUp {
		return false
	}
	m.paidOff = now.Add(owed + time.Duration(requests)*time.Second/time.Duration(limit))
	m.polls = min(m.polls+pollsEarned*requests, pollsEarned*int(limit))
	return true
}

// setLimit forgives what was owed under another limit, so that raising one helps at once.
func (m *meter) setLimit(limit int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.limit.Swap(int64(limit)) != int64(limit) {
		m.paidOff = time.Time{}
	}
}

// metersFor returns a meter for each client, with the lowest limit that its bearers have. A client keeps the one that it had.
func metersFor(bearers []Bearer, old map[ident.Client]*meter) map[ident.Client]*meter {
	limits := map[ident.Client]int{}
	for _, b := range bearers {
		if b.Client == nil {
			continue
		}
		id := b.Client.ID()
		if limits[id] == 0 || b.RateLimit != 0 && b.RateLimit < limits[id] {
			limits[id] = b.RateLimit
		}
	}
	meters := map[ident.Client]*meter{}
	for id, limit := range limits {
		meters[id] = old[id]
		if meters[id] == nil {
			meters[id] = new(meter)
		}
		meters[id].setLimit(limit)
	}
	return meters
}

// Charge counts so many requests, unless the caller is over its rate limit. With none, it only asks that.
func (c *Caller) Charge(requests int) *refusal.Refusal {
	switch {
	case c.meter == nil:
	case c.meter.take(requests, time.Now()):
		c.meter.requests.Add(uint64(requests))
	default:
		c.meter.limited.Add(uint64(max(requests, 1)))
		why := fmt.Sprintf("%s of %d requests a second at this gateway", pb.OverRateLimit, c.meter.limit.Load())
		return refusal.New(service.Retry, why).WithHTTP(http.StatusTooManyRequests)
	}
	return nil
}

// TakePoll reports whether a poll is paid for, and so needs no charge.
func (c *Caller) TakePoll() bool {
	m := c.meter
	if m == nil || m.limit.Load() == 0 {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	paid := m.polls > 0
	m.polls = max(m.polls-1, 0)
	return paid
}

// GotSignature counts an answer that has one.
func (c *Caller) GotSignature() {
	if c.meter != nil {
		c.meter.signatures.Add(1)
	}
}

// Usage is the totals of each of a gateway's clients.
func (cs *callers) Usage() map[ident.Client]service.Usage {
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	all := map[ident.Client]service.Usage{}
	for id, m := range cs.meters {
		all[id] = service.Usage{Requests: m.requests.Load(), Limited: m.limited.Load(), Signatures: m.signatures.Load()}
	}
	return all
}
