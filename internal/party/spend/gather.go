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
	// gatherRate is the load, in pairs a second, from which any batch waits for company. Below
	// it only those on the beat do, since the others' callers may be waiting to call again.
	gatherRate = 5000
	// beat is the time between the batches of a coordinator whose callers do not wait for one another.
	beat = host.Phase / 3
	// keepsBeat is by how many its punctual batches must outnumber the others. Over a
	// path with much jitter one in four comes on time by chance, and waiting gains nothing.
	keepsBeat = 5
	// gatherFor is the longest that they wait, unless so many come that taking them in lasts longer.
	gatherFor                 = 1500 * time.Microsecond
	gatherEach, longestGather = 125 * time.Microsecond, 4 * time.Millisecond
	// A coordinator whose last batch is no older than this is waited for.
	regularFor = host.Phase / 2
	// jobTime is how long a curve job may take before another core shares the work.
	jobTime = 2500 * time.Microsecond
	// fewest is the requests that a job counts as at least, for its hand-overs and its empty lanes.
	fewest = 32
	// ownJobFrom is the requests beside which those are small.
	ownJobFrom = 56
)

// waiter is a spend that has yet to be recorded and prepared.
type waiter struct {
	spend *spend
	*work // which the spend lets go of if it ends meanwhile
}

// fillsJob reports whether the spend's curve work would gain little from company. Only its claim then waits.
func (v waiter) fillsJob() bool { return len(v.admitted) >= ownJobFrom }

// gathering is the spends that wait for company.
type gathering struct {
	spends []waiter
	number uint64        // of gatherings that have ended
	pace   time.Duration // of the curve work, for each request
}

func (ss *Spends) gather(s *spend) {
	g, a := &ss.gathering, ss.account(s.coordinator)
	onBeat := a.arrive(ss.Host.Now())
	a.preparing, a.gathered, a.spentAt = a.preparing+len(s.admitted), g.number+1, ss.Host.Now()
	v := waiter{s, s.work}
	g.spends = append(g.spends, v)
	if v.fillsJob() {
		ss.prepare([]waiter{v}, false)
	}
	if loaded := ss.Lanes.Rate() >= gatherRate; !loaded && !onBeat && len(g.spends) == 1 || !ss.expectsMore(loaded) {
		ss.proceed()
	} else if number := g.number; len(g.spends) == 1 {
		ss.Host.After(ss.patience(), func() {
			if g.number == number {
				ss.proceed()
			}
		})
	}
}

// patience is how long a gathering may last.
func (ss *Spends) patience() time.Duration {
	return min(max(time.Duration(ss.Senders())*gatherEach, gatherFor), longestGather)
}

// expectsMore reports whether some regular coordinator has no batch in the gathering.
func (ss *Spends) expectsMore(loaded bool) bool {
	now := ss.Host.Now()
	for _, a := range ss.accounts {
		if a.gathered != 0 && a.gathered <= ss.gathering.number && (loaded && now-a.spentAt <= regularFor || a.punctual >= keepsBeat && a.due(now)) {
			return true
		}
	}
	return false
}

// arrive reports whether a batch has come when it was due, as its coordinator's mostly do.
func (a *account) arrive(now time.Duration) (onBeat bool) {
	if a.wide = isWide(now - a.spentAt); !a.due(now) {
		a.punctual = max(a.punctual-1, 0)
		return false
	}
	a.punctual = min(a.punctual+1, 2*keepsBeat)
	return a.punctual >= keepsBeat
}

// due reports whether it is one or two beats since the coordinator's last batch, or three if that is its habit.
func (a *account) due(now time.Duration) bool {
	since := now - a.spentAt
	return a.gathered != 0 && (min((since-beat).Abs(), (since-2*beat).Abs()) <= gatherFor || a.wide && isWide(since))
}

func isWide(gap time.Duration) bool {
	return (gap - 3*beat).Abs() <= gatherFor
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
	spends = slices.DeleteFunc(spends, waiter.fillsJob)
	for first := true; len(spends) > 0; first = false {
		n := g.nextJob(spends)
		ss.prepare(spends[:n], first)
		spends = spends[n:]
	}
}

// nextJob is how many of the spends share a job: an even part of the first lane's, which takes about jobTime at most.
func (g *gathering) nextJob(spends []waiter) (n int) {
	all, inLane := 0, 0
	for ; inLane < len(spends) && spends[inLane].spend.lane == spends[0].spend.lane; inLane++ {
		all += len(spends[inLane].admitted)
	}
	part := all / (int(time.Duration(all)*g.pace/jobTime) + 1)
	for size := 0; n < inLane && (n == 0 || size+len(spends[n].admitted)/2 <= part); n++ {
		size += len(spends[n].admitted)
	}
	return n
}

// prepare does the public curve work of some spends of one lane, while the disk
// and the peers are busy. Only a gathering's first job sets the pace: the others may
// wait for it, and if that counted, small jobs would seem slow and be made smaller.
func (ss *Spends) prepare(spends []waiter, first bool) {
	claims, size, begun := make([]*safety.Spend, len(spends)), 0, ss.Host.Now()
	for i, v := range spends {
		claims[i], size = v.claim, size+len(v.admitted)
	}
	job, done := safety.Prepare(claims...)
	ss.Host.Work(host.Sign, job, func() {
		err := done()
		if err != nil && len(spends) > 1 {
			for alone := range slices.Chunk(spends, 1) { // one bad batch must not fail the rest
				ss.prepare(alone, false)
			}
			return
		}
		now := ss.Host.Now()
		if first {
			ss.gathering.pace += (max(now-begun, 0)/time.Duration(max(size, fewest)) - ss.gathering.pace) / 8
		}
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
