package spend

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Coordinators send in step. Under load a batch therefore waits for the others,
// and all share one fsync, one write of receipts to each peer, and the fixed
// costs of the curve work.
const (
	// gatherRate is the load, in pairs a second, from which batches wait for company.
	gatherRate = 5000
	// gatherFor is the longest that they wait.
	gatherFor = 1500 * time.Microsecond
	// A coordinator whose last batch is no older than this is waited for.
	regularFor = host.Phase / 2
	// jobTime is how long a curve job may take before another core shares the work.
	jobTime = 2500 * time.Microsecond
)

// waiter is a spend that has yet to be recorded and prepared.
type waiter struct {
	spend *spend
	*work // which the spend lets go of if it ends meanwhile
}

// gathering is the spends that wait for company.
type gathering struct {
	spends []waiter
	number uint64        // of gatherings that have ended
	pace   time.Duration // of the curve work, for each request
}

func (ss *Spends) gather(s *spend) {
	g, a := &ss.gathering, ss.account(s.coordinator)
	a.preparing, a.gathered, a.spentAt = a.preparing+len(s.admitted), g.number+1, ss.Host.Now()
	g.spends = append(g.spends, waiter{s, s.work})
	if ss.Lanes.Rate() < gatherRate || !ss.expectsMore() {
		ss.proceed()
	} else if number := g.number; len(g.spends) == 1 {
		ss.Host.After(gatherFor, func() {
			if g.number == number {
				ss.proceed()
			}
		})
	}
}

// expectsMore reports whether some regular coordinator has no batch in the gathering.
func (ss *Spends) expectsMore() bool {
	now := ss.Host.Now()
	for _, a := range ss.accounts {
		if a.gathered != 0 && a.gathered <= ss.gathering.number && now-a.spentAt <= regularFor {
			return true
		}
	}
	return false
}

// proceed ends the gathering: the disk and the cores start on it together.
func (ss *Spends) proceed() {
	g := &ss.gathering
	spends := g.spends
	g.spends, g.number = make([]waiter, 0, len(spends)), g.number+1
	ss.Journal.Together(func() {
		for _, v := range spends {
			v.spend.stage = max(v.spend.stage, preparing)
			ss.record(v.spend, v.entry)
		}
	})
	for len(spends) > 0 {
		n, size := 1, len(spends[0].admitted)
		for n < len(spends) && spends[n].spend.lane == spends[0].spend.lane && time.Duration(size+len(spends[n].admitted))*g.pace <= jobTime {
			n, size = n+1, size+len(spends[n].admitted)
		}
		ss.prepare(spends[:n])
		spends = spends[n:]
	}
}

// prepare does the public curve work of some spends of one lane, while the disk
// and the peers are busy.
func (ss *Spends) prepare(spends []waiter) {
	claims, size, begun := make([]*safety.Spend, len(spends)), 0, ss.Host.Now()
	for i, v := range spends {
		claims[i], size = v.claim, size+len(v.admitted)
	}
	job, done := safety.Prepare(claims...)
	ss.Host.Work(host.Sign, job, func() {
		err := done()
		if err != nil && len(spends) > 1 {
			for alone := range slices.Chunk(spends, 1) { // one bad batch must not fail the rest
				ss.prepare(alone)
			}
			return
		}
		now := ss.Host.Now()
		ss.gathering.pace += ((now-begun)/time.Duration(max(size, 1)) - ss.gathering.pace) / 8
		for _, v := range spends {
			s := v.spend
			ss.workDelay.Toward(now, float64(now-s.startedAt))
			ss.account(s.coordinator).preparing -= len(v.admitted)
			if err != nil {
				ss.abort(s, wire.FaultInvalid)
			}
			s.stage = max(s.stage, prepared)
			ss.release(s)
		}
	})
}
