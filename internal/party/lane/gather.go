package lane

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/journal"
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

// vetted is a spend that has yet to be recorded and prepared.
type vetted struct {
	spend *spend
	claim *safety.Spend // which the spend lets go of if it ends meanwhile
	entry *journal.Entry
	size  int // of its admitted requests
}

// gathering is the spends that wait for company.
type gathering struct {
	spends []vetted
	number uint64        // of gatherings that have ended
	pace   time.Duration // of the curve work, for each request
}

func (ls *Lanes) gather(v vetted) {
	g, a := &ls.gathering, ls.accountOf(v.spend.coordinator)
	a.preparing, a.gathered, a.spentAt = a.preparing+v.size, g.number+1, ls.Host.Now()
	g.spends = append(g.spends, v)
	if ls.Rate() < gatherRate || !ls.expectsMore() {
		ls.proceed()
	} else if number := g.number; len(g.spends) == 1 {
		ls.Host.After(gatherFor, func() {
			if g.number == number {
				ls.proceed()
			}
		})
	}
}

// expectsMore reports whether some regular coordinator has no batch in the gathering.
func (ls *Lanes) expectsMore() bool {
	now := ls.Host.Now()
	for _, a := range ls.accounts {
		if a.gathered != 0 && a.gathered <= ls.gathering.number && now-a.spentAt <= regularFor {
			return true
		}
	}
	return false
}

// proceed ends the gathering: the disk and the cores start on it together.
func (ls *Lanes) proceed() {
	g := &ls.gathering
	spends := g.spends
	g.spends, g.number = make([]vetted, 0, len(spends)), g.number+1
	ls.Journal.Together(func() {
		for _, v := range spends {
			ls.record(v.spend, v.entry)
		}
	})
	for len(spends) > 0 {
		n, size := 1, spends[0].size
		for n < len(spends) && spends[n].spend.lane == spends[0].spend.lane && time.Duration(size+spends[n].size)*g.pace <= jobTime {
			n, size = n+1, size+spends[n].size
		}
		ls.prepare(spends[:n])
		spends = spends[n:]
	}
}

// prepare does the public curve work of some spends of one lane, while the disk
// and the peers are busy.
func (ls *Lanes) prepare(spends []vetted) {
	claims, size, begun := make([]*safety.Spend, len(spends)), 0, ls.Host.Now()
	for i, v := range spends {
		claims[i], size = v.claim, size+v.size
	}
	job, done := safety.Prepare(claims...)
	ls.Host.Work(host.Sign, job, func() {
		err := done()
		if err != nil && len(spends) > 1 {
			for alone := range slices.Chunk(spends, 1) { // one bad batch must not fail the rest
				ls.prepare(alone)
			}
			return
		}
		now := ls.Host.Now()
		ls.gathering.pace += ((now-begun)/time.Duration(max(size, 1)) - ls.gathering.pace) / 8
		for _, v := range spends {
			s := v.spend
			ls.workDelay.Toward(now, float64(now-s.startedAt))
			ls.accountOf(s.coordinator).preparing -= v.size
			if err != nil {
				ls.abort(s, wire.FaultInvalid)
			}
			s.prepared = true
			ls.release(s)
		}
	})
}
