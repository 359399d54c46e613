package party

import (
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/lane"
)

const (
	// busyFor is how long after a spend the cell counts as serving clients.
	busyFor = time.Second
	warmUp  = 2 * time.Second
	// drawPause spaces the draws for idle lanes meanwhile; each reads megabytes.
	drawPause = 40 * time.Millisecond
	// spareRest is how many times its own length a job for the reserve or an idle lane
	// rests meanwhile. Waiting until cores are seen to be short would leave no margin.
	spareRest = 2
	// pairsPerJob is what one core makes in a second, on the slowest arithmetic.
	pairsPerJob = 25000
)

// refill decides where the next nonces go. A lane that carries traffic gets
// fresh blocks as fast as it uses them, so that steady load never touches the
// disk; the reserve serves the large gaps that restarts and bursts leave.
type refill struct {
	plan plan

	urgent, background int // jobs under way
	coming             int // pairs on their way to lanes
	startedAt          time.Duration
	crowding           crowding
	drawAt, spareAt    time.Duration
	generated, drawn   uint64
}

// pump starts whatever refill work is needed and has room.
func (p *Party) pump() {
	for p.pumpOnce() {
	}
}

func (p *Party) pumpOnce() bool {
	f := &p.refill
	paused, chunk := p.paused(), p.reserve.NextDraw()
	var worst, deepest lane.Need
	for need := range p.lanes.Needs(f.plan.lanePairs) {
		if paused && !need.First {
			continue // one lane is always served, or load could never start
		}
		if need.Urgency > worst.Urgency {
			worst = need
		}
		large := !need.Resting && need.Pairs >= chunk && (!need.Active || need.Pairs >= f.plan.lanePairs/2)
		fits := need.Lane.BlockSize() == p.cfg.Tuning.BlockSize
		if large && fits && (need.Urgency > deepest.Urgency || need.Urgency == deepest.Urgency && need.Pairs > deepest.Pairs) {
			deepest = need
		}
	}
	// A draw just before the end would be missing from the deed, and look like a rival run's.
	drawable := chunk > 0 && deepest.Lane != nil && !p.draining
	switch {
	case drawable && !p.resting(deepest.Urgency) && (!p.busy() || deepest.Urgency > lane.Wanted || p.host.Now() >= f.drawAt):
		f.drawAt = p.host.Now() + drawPause
		p.draw(deepest.Lane, chunk)
	case worst.Urgency >= lane.Wanted && !p.resting(worst.Urgency) && f.urgent < p.jobsFor(worst.Urgency):
		p.generate(worst.Lane, host.Refill, &f.urgent, false)
	case paused || p.resting(lane.Low) || worst.Urgency == lane.Wanted || f.background >= p.jobsFor(lane.Low):
		return false
	case worst.Urgency > lane.Low:
		p.generate(worst.Lane, host.Background, &f.background, false)
	case p.busy() && p.host.Now() < f.spareAt:
		return false
	case worst.Urgency == lane.Low:
		p.generate(worst.Lane, host.Background, &f.background, true)
	case p.reserveShort() && p.reserve.CanMake() && !p.draining:
		f.background++
		f.generated += uint64(p.cfg.Tuning.BlockSize)
		begun := p.host.Now()
		p.reserve.Make(func() {
			f.crowding.observe(begun, p.host.Now(), p.cfg.Tuning.BlockSize)
			p.restAfter(begun)
			f.background--
			p.pump()
		})
	default:
		return false
	}
	return true
}

// jobsFor bounds the refill jobs under way. Restocking after a restart could use
// every core, so while clients are served it gets little more than their load needs.
func (p *Party) jobsFor(u lane.Urgency) int {
	cores := p.cfg.Tuning.Cores
	switch {
	case u == lane.Starving:
		return max(1, cores/2)
	case u == lane.Draining:
		return min(1+int(p.lanes.Rate()/pairsPerJob), max(1, cores/2))
	case p.busy():
		return 1
	}
	return max(1, cores/4)
}

// busy reports whether clients are being served. A party that has just started
// cannot know yet, and assumes so.
func (p *Party) busy() bool {
	now := p.host.Now()
	return now-p.refill.startedAt < warmUp || p.watch.busyAt != 0 && now-p.watch.busyAt < busyFor
}

// resting reports whether work of some urgency must leave the cores to signing for now.
func (p *Party) resting(u lane.Urgency) bool {
	until := p.refill.crowding.stockAt
	if u == lane.Wanted {
		until = p.refill.crowding.leasesAt
	}
	return u <= lane.Wanted && p.busy() && p.host.Now() < until
}

// restAfter holds the next spare job back, if clients are being served.
func (p *Party) restAfter(begun time.Duration) {
	if now := p.host.Now(); p.busy() {
		rest := min(spareRest*(now-begun), maxPause)
		p.refill.spareAt = now + rest
		p.host.After(rest, p.pump)
	}
}

func (p *Party) reserveShort() bool {
	return p.reserve.Unfinished() || p.reserve.Pairs() < p.refill.plan.reservePairs
}

// paused reports whether the pool is held at PoolStart.
func (p *Party) paused() bool {
	t := &p.cfg.Tuning
	return t.PoolStart > 0 && t.PoolStart < t.Pool && p.watch.busyAt == 0 &&
		p.lanes.Stock()+p.refill.coming+p.reserve.Pairs()+t.BlockSize > t.PoolStart
}

// expect counts pairs as on their way to a lane until the result is called.
func (p *Party) expect(l *lane.Lane, pairs int) func([]*lane.Block) {
	deliver := p.lanes.Expect(l, pairs)
	p.refill.coming += pairs
	return func(blocks []*lane.Block) {
		p.refill.coming -= pairs
		deliver(blocks)
		p.pump()
	}
}

func (p *Party) draw(l *lane.Lane, pairs int) {
	deliver := p.expect(l, pairs)
	late := func() {
		giveUp := deliver
		deliver = p.expect(l, 0)
		giveUp(nil)
	}
	p.reserve.Draw(l.ID(), late, func(blocks []*lane.Block) {
		if len(blocks) > 0 {
			p.refill.drawn += uint64(pairs)
		}
		deliver(blocks)
	})
}

func (p *Party) generate(l *lane.Lane, class host.Class, jobs *int, spare bool) {
	size, nonces := l.BlockSize(), p.lanes.Mint(l)
	deliver := p.expect(l, size)
	var block *lane.Block
	begun := p.host.Now()
	*jobs++
	p.host.Work(class, func() {
		block = lane.NewBlock(nonces, nonces.Commit())
	}, func() {
		*jobs--
		p.refill.crowding.observe(begun, p.host.Now(), size)
		if spare {
			p.restAfter(begun)
		}
		p.refill.generated += uint64(size)
		deliver([]*lane.Block{block})
	})
}

// full reports whether refill has nothing left that it could do.
func (p *Party) full() bool {
	if p.lanes.Len() == 0 || p.refill.coming > 0 || p.refill.background > 0 {
		return false
	}
	if p.paused() {
		return true
	}
	for range p.lanes.Needs(p.refill.plan.lanePairs) {
		return false
	}
	return !p.lanes.Resting() && (p.reserve.Status().Nonces >= p.refill.plan.reservePairs || !p.reserve.Possible())
}
