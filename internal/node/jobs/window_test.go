package jobs_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/base/gather"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// plant is a store and parties for many jobs, which each take some time for one.
type plant struct {
	*world
	commits       gather.Queue[store.Write, store.Row]
	signing, away time.Duration // for each job, and for any
	door          time.Duration // the longest that a call may queue for the parties
	stalls        bool          // the store's disk does, in every tenth commit
	limit         time.Duration // within which a job is in time
	stuck         string        // the message that the parties are slow to sign

	free, written         time.Time // when the parties and the store will have done all that they have
	rounds                int
	begun, signed, inTime int
}

func newPlant(t *testing.T, writing, signing time.Duration) *plant {
	p := &plant{world: newWorld(t, 0), signing: signing, away: 20 * time.Millisecond, door: 80 * time.Millisecond, limit: 250 * time.Millisecond}
	p.commits = gather.Queue[store.Write, store.Row]{Rounds: 1, Batch: 1024, Gap: 10 * time.Millisecond, Backlog: 16 << 10, Stall: time.Second}
	p.commits.Serve = func(writes []store.Write) (rows []store.Row, _ error) {
		wait := 2 * time.Millisecond
		p.locked(func() {
			p.written = time.Now().Add(max(time.Until(p.written), 0) + writing*time.Duration(len(writes)))
			if p.rounds++; p.stalls && p.rounds%10 == 0 {
				wait += 70 * time.Millisecond
			}
			wait += time.Until(p.written)
		})
		time.Sleep(wait)
		for _, w := range writes {
			if rows = append(rows, w.Next); w.Was == "" {
				p.locked(func() { p.begun++ })
			}
		}
		return rows, nil
	}
	return p
}

func (p *plant) Swap(ctx context.Context, namespace string, writes []store.Write) ([]store.Row, error) {
	if writes[0].Was != "" {
		return p.commits.Resume(ctx, namespace, writes)
	}
	return p.commits.Do(ctx, namespace, writes)
}

func (p *plant) Floor() (away time.Duration) {
	p.locked(func() { away = p.away })
	return away
}

// Submit refuses the calls that would queue for long, as a coordinator's door does.
func (p *plant) Submit(calls []*service.Call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, call := range calls {
		wait := max(time.Until(p.free), 0)
		switch {
		case string(call.Message) == p.stuck:
			wait = 700 * time.Millisecond
		case p.refuses != nil:
			call.Refusal = p.refuses(call)
		case wait > p.door:
			call.Refusal, wait = &service.Refusal{Code: service.Retry, Overloaded: true}, 0
		default:
			p.free = time.Now().Add(wait + p.signing)
		}
		time.AfterFunc(wait+p.away, func() { call.Caller.Answer(call) })
	}
}

// offer sends so many jobs a second, for some time.
func (p *plant) offer(g *jobs.Gateway, rate int, length time.Duration) {
	const apart = 5 * time.Millisecond
	var calls sync.WaitGroup
	for range length / apart {
		calls.Go(func() {
			requests, began := make([]jobs.Request, rate/int(time.Second/apart)), time.Now()
			for i := range requests {
				requests[i] = payout
			}
			for _, result := range g.Sign(began, requests) {
				p.locked(func() {
					if result.Refusal == nil {
						if p.signed++; time.Since(began) <= p.limit {
							p.inTime++
						}
					}
				})
			}
		})
		time.Sleep(apart)
	}
	calls.Wait()
}

// The load is three times what the store or the parties can do. Its first two seconds are not judged.
func TestAnOverloadIsRefusedBeforeItIsWritten(t *testing.T) {
	for _, most := range []int{2000, 7000} {
		for limit, rounds := range map[string]int{"a file": 1, "PostgreSQL": 4, "the parties": 0} {
			synctest.Test(t, func(t *testing.T) {
				p := newPlant(t, 0, time.Second/time.Duration(most))
				if rounds > 0 {
					p = newPlant(t, time.Second/time.Duration(2*most), 0)
					p.commits.Rounds = rounds
				}
				g, before := jobs.New(p, "ours", p), 0
				time.AfterFunc(2*time.Second, func() { p.locked(func() { before = p.inTime }) })
				p.offer(g, 3*most, 7*time.Second)
				got := fmt.Sprintf("%d jobs were begun and %d signed; %d were in time, of %d that %s could do", p.begun, p.signed, p.inTime-before, 5*most, limit)
				if t.Log(got); p.inTime-before < 4*most || p.begun > p.signed*6/5 {
					t.Fail()
				}
			})
		}
	}
}

// On a machine that is short of cores, the door refuses nothing until jobs are late.
func TestAnOverloadIsRefusedThoughTheDoorIsPatient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most = 4000
		p := newPlant(t, time.Second/(3*most), time.Second/most)
		p.commits.Rounds, p.door = 4, 240*time.Millisecond
		g, before := jobs.New(p, "ours", p), 0
		time.AfterFunc(2*time.Second, func() { p.locked(func() { before = p.inTime }) })
		if p.offer(g, 3*most, 7*time.Second); p.inTime-before < 4*most {
			t.Errorf("%d were in time, of %d that could be", p.inTime-before, 5*most)
		}
	})
}

// Each of a job's two polls takes up to 20 ms, so from 200 ms away it may be late by one.
func TestAFailoverToDistantPartiesIsNoOverload(t *testing.T) {
	const ms = time.Millisecond
	for away, limit := range map[time.Duration]time.Duration{180 * ms: 250 * ms, 200 * ms: 270 * ms} {
		synctest.Test(t, func(t *testing.T) {
			p := newPlant(t, 0, 0)
			g := jobs.New(p, "ours", p)
			p.offer(g, 10_000, time.Second)
			p.locked(func() { p.away, p.limit = away, limit })
			if p.offer(g, 10_000, 2*time.Second); p.inTime != 30_000 {
				t.Errorf("%v away, %d of 30,000 were in time", away, p.inTime)
			}
		})
	}
}

func TestADistantGatewaySoonHasRoomForTwiceItsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant(t, 0, 0)
		p.away, p.trip, p.commits.Rounds = 300*time.Millisecond, 140*time.Millisecond, 4
		g := jobs.New(p, "ours", p)
		p.offer(g, 7000, 2*time.Second)
		if p.offer(g, 14_000, 3*time.Second); p.signed < 56_000*97/100 {
			t.Errorf("%d of 56,000 were signed", p.signed)
		}
	})
}

func TestADiskThatStallsNowAndThenIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant(t, 20*time.Microsecond, 0)
		p.stalls = true
		if p.offer(jobs.New(p, "ours", p), 8_000, 3*time.Second); p.inTime != 24_000 {
			t.Errorf("%d of 24,000 were in time", p.inTime)
		}
	})
}

func TestJobsGoOnSoonAfterThePartiesHaveRefusedThemAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant(t, 0, 0)
		g := jobs.New(p, "ours", p)
		p.offer(g, 20_000, time.Second)
		p.free = time.Now().Add(400 * time.Millisecond)
		if p.offer(g, 20_000, 3*time.Second); p.inTime < 80_000-20_000*0.8 {
			t.Errorf("%d of 80,000 were in time", p.inTime)
		}
	})
}

func TestARetryForAnotherCauseIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant(t, 0, 0)
		p.away, p.refuses = 280*time.Millisecond, func(*service.Call) *service.Refusal { return &service.Refusal{Code: service.Retry} }
		g := jobs.New(p, "ours", p)
		p.want("retry", sign(g))
		time.Sleep(300 * time.Millisecond)
		p.refuses = nil
		if p.offer(g, 1200, 2*time.Second); p.signed != 2400 {
			t.Errorf("%d of 2,400 were signed", p.signed)
		}
	})
}

type single struct {
	jobs.Request
	answered chan time.Time
}

func (s *single) Job() *jobs.Request { return &s.Request }
func (s *single) Answer(jobs.Result) { s.answered <- time.Now() }

func TestASlowJobHoldsUpNoOtherOfItsBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPlant(t, 0, 0)
		p.stuck = "slow"
		g, began := jobs.New(p, "ours", p), time.Now()
		quick, slow := &single{payout, make(chan time.Time, 1)}, &single{payout, make(chan time.Time, 1)}
		slow.Message = []byte(p.stuck)
		var start []func()
		for _, call := range []*single{slow, quick} {
			g.Gather(call, func(f func()) { start = append(start, f) })
		}
		start[0]()
		if first, last := (<-quick.answered).Sub(began), (<-slow.answered).Sub(began); len(start) != 1 || first > 100*time.Millisecond || last < 700*time.Millisecond {
			t.Errorf("in %d bursts, they took %v and %v", len(start), first, last)
		}
	})
}
