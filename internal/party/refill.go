package party

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/party/refill"
	"keelway.example/oncesig/internal/peers/presence"
)

const (
	// busyFor is how long after a spend the cell counts as serving clients.
	busyFor = time.Second
	warmUp  = 2 * time.Second
)

// stocking carries out what package refill decides.
type stocking struct {
	plan      plan
	pacer     refill.Pacer
	startedAt time.Duration
	coming    int // pairs on their way to lanes

	state refill.State
	lanes []*lane.Lane // those of state

	generated, drawn uint64
}

func newStocking(now time.Duration, t *Tuning, plan plan) stocking {
	return stocking{plan: plan, pacer: refill.Pacer{Cores: t.Cores, Target: plan.lanePairs}, startedAt: now}
}

// pump starts whatever refill work is needed and has room.
func (p *Party) pump() {
	for {
		order, ok := p.stocking.pacer.Next(p.host.Now(), p.stock())
		if !ok {
			return
		}
		done := func() {
			rest := p.stocking.pacer.Done(p.host.Now(), order, p.congestion())
			if rest > 0 && !order.Due() && p.busy() {
				p.host.After(rest, p.pump)
			}
			p.pump()
		}
		switch order.Work {
		case refill.Generate:
			p.generate(p.stocking.lanes[order.Lane], order.Urgent, done)
		case refill.Draw:
			p.draw(p.stocking.lanes[order.Lane], p.stocking.state.Chunk, done)
		case refill.MakeReserve:
			p.stocking.generated += uint64(p.cfg.Tuning.BlockSize)
			p.reserve.Make(done)
		}
	}
}

// stock describes the pool.
func (p *Party) stock() *refill.State {
	f, paused := &p.stocking, p.paused()
	f.state, f.lanes = refill.State{Lanes: f.state.Lanes[:0], Serving: p.busy()}, f.lanes[:0]
	for l, stock := range p.lanes.Stocks(f.plan.lanePairs) {
		if !paused || p.lanes.First(l) { // one lane is always served, or load could never start
			f.state.Lanes, f.lanes = append(f.state.Lanes, stock), append(f.lanes, l)
		}
	}
	// A draw just before the end would be missing from the deed, and look like a clone's.
	if !p.draining {
		f.state.Chunk = p.reserve.NextDraw()
		f.state.ReserveShort = !paused && p.reserve.CanMake() && (p.reserve.Unfinished() || p.reserve.Pairs() < f.plan.reservePairs)
	}
	return &f.state
}

// busy reports whether clients are being served. A party that has just started
// cannot know yet, and assumes so.
func (p *Party) busy() bool {
	now := p.host.Now()
	return now-p.stocking.startedAt < warmUp || p.watch.busyAt != 0 && now-p.watch.busyAt < busyFor
}

// congestion is how long batches wait at this party, or in the queues of its links. Recovery gives way to it.
// A party that has just returned has no batches, and knows only from its links that it is in their way.
func (p *Party) congestion() time.Duration {
	if !p.busy() {
		return 0
	}
	if slices.ContainsFunc(p.links.All(), func(l *presence.Link) bool { return l.Beat.Crowded && l.Alive(p.host.Now()) }) {
		return time.Second // its window keeps the queues short, but calls wait all the same
	}
	return max(p.spends.Delay(), p.links.Queue())
}

// paused reports whether the pool is held at PoolStart.
func (p *Party) paused() bool {
	t := &p.cfg.Tuning
	return t.PoolStart > 0 && t.PoolStart < t.Pool && p.watch.busyAt == 0 &&
		p.lanes.Stock()+p.stocking.coming+p.reserve.Pairs()+t.BlockSize > t.PoolStart
}

// expect counts pairs as on their way to a lane until the result is called.
func (p *Party) expect(l *lane.Lane, pairs int) func([]*lane.Block) {
	deliver := p.lanes.Expect(l, pairs)
	p.stocking.coming += pairs
	return func(blocks []*lane.Block) {
		p.stocking.coming -= pairs
		deliver(blocks)
	}
}

func (p *Party) draw(l *lane.Lane, pairs int, done func()) {
	deliver := p.expect(l, pairs)
	late := func() {
		deliver(nil)
		deliver = p.expect(l, 0)
		p.pump()
	}
	p.reserve.Draw(l.ID(), late, func(blocks []*lane.Block) {
		if len(blocks) > 0 {
			p.stocking.drawn += uint64(pairs)
		}
		deliver(blocks)
		done()
	})
}

func (p *Party) generate(l *lane.Lane, urgent bool, done func()) {
	class, nonces, deliver := host.Background, p.lanes.Mint(l), p.expect(l, l.BlockSize())
	if urgent {
		class = host.Refill
	}
	var block *lane.Block
	p.host.Work(class, func() { block = lane.NewBlock(nonces, nonces.Commit()) }, func() {
		p.stocking.generated += uint64(l.BlockSize())
		deliver([]*lane.Block{block})
		done()
	})
}

// full reports whether refill has nothing left that it could do.
func (p *Party) full() bool {
	f := &p.stocking
	if p.lanes.Len() == 0 || f.coming > 0 || f.pacer.Busy() {
		return false
	}
	if p.paused() {
		return true
	}
	for range p.lanes.Stocks(f.plan.lanePairs) {
		return false
	}
	return !p.lanes.Resting() && (p.reserve.Status().Nonces >= f.plan.reservePairs || !p.reserve.Possible() || !p.reserve.Fits())
}
