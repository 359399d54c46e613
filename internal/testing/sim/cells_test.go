package sim

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
)

// These runs load three cells through whole coordinators, each of which has a home cell and a site of its own.

var (
	cellCapacity = flag.Float64("cell-capacity", 5000, "signatures a second that each loaded cell can make")
	cellSeeds    = flag.Uint64("cell-seeds", 1, "seeds for each case of loaded cells")
)

// slice is the time over which callers' calls are counted.
const slice = 500 * ms

// callers is those of one coordinator.
type callers struct {
	*saga
	via   *node
	start time.Duration
	load  float64 // as a share of a cell's capacity
	owed  float64
	// By slice since the start: calls made, those in time, and those that went to another cell than home.
	made, inTime, away [16]int
}

// Answer implements service.Caller. Ref is when the call was made.
func (c *callers) Answer(call *service.Call) {
	if at := time.Duration(call.Ref); call.Refusal == nil && c.now-at <= promise && at >= c.start {
		c.inTime[(at-c.start)/slice]++
	}
}

func (c *callers) offer(step time.Duration) {
	var calls []*service.Call
	for c.owed += c.load * *cellCapacity * step.Seconds(); c.owed >= 1; c.owed-- {
		stamps := c.via.run.Stamps()
		c.names++
		id := ident.RequestID{Stamp: stamps.Of[stamps.Draw(c.rand.Uint32())], Name: fmt.Sprint(c.names)}
		call := &service.Call{Client: c.tagger.Client(), ID: id, Key: c.keys[0], Message: []byte(id.Name), Caller: c, Ref: uint64(c.now)}
		call.MessageHash = sha256.Sum256(call.Message)
		c.tagger.Tags(approval.Sign(c.cluster.ID, id, call.Key, "", call.MessageHash), &call.Tags)
		if calls = append(calls, call); c.now >= c.start {
			i := (c.now - c.start) / slice
			if c.made[i]++; int(id.Stamp.Cell) != c.via.Number-1 {
				c.away[i]++
			}
		}
	}
	c.outside(func() { c.via.run.Submit(calls) })
}

// share is the part of the calls in a span that were counted.
func (c *callers) share(counted *[16]int, from, to time.Duration) float64 {
	some, all := 0, 0
	for i := from / slice; i < to/slice; i++ {
		some, all = some+counted[i], all+c.made[i]
	}
	return float64(some) / float64(all)
}

func (c *callers) course(counted *[16]int, length time.Duration) (text string) {
	for at := time.Duration(0); at < length; at += slice {
		text += fmt.Sprintf(" %3.0f", 100*c.share(counted, at, at+slice))
	}
	return text
}

type cellsCase struct {
	name   string
	load   float64 // of each cell, at first
	length time.Duration
	strike func(s *saga, first *callers)
	// The first coordinator's callers have this share in time from a second after the strike. The others' keep 99% of any ten seconds.
	inTime float64
}

func loseThree(s *saga, _ *callers) {
	for _, n := range s.named("e1.1.2,e1.1.5,e1.1.7") {
		s.halt(n, s.cutPower)
	}
}

var cellsCases = []cellsCase{
	{name: "three-lost", load: 0.7, length: 3 * time.Second, inTime: 0.99, strike: loseThree},
	{name: "no-room-for-all", load: 0.85, length: 3 * time.Second, strike: loseThree},
	{name: "one-coordinator-needs-three", load: 0.1, length: 3 * time.Second, inTime: 0.95, strike: func(_ *saga, first *callers) { first.load = 1.8 }},
}

func (c *cellsCase) run(s *saga) (all []*callers) {
	l := &loaded{world: s.world, trips: roundTrips}
	for p := range l.pairTime {
		l.pairTime[p] = time.Duration(float64(time.Second) * 7 / 4 / *cellCapacity)
	}
	s.size(min(int(*cellCapacity/20), ident.MaxBlockSize), 0)
	s.filter = l.carry
	s.begin(maxCoordinators)
	for range maxCoordinators - 1 {
		s.launch(s.listCell(s.eras[0]))
	}
	s.run(8 * time.Second) // new cells get calls once they are warm
	for _, n := range s.runningCoordinators() {
		all = append(all, &callers{saga: s, via: n, start: s.now + 2*time.Second})
	}
	start := all[0].start
	s.after(start-s.now, func() { c.strike(s, all[0]) })
	const step = 4 * ms
	for ; s.now < start+c.length && !s.failed(); s.run(step) {
		for _, some := range all {
			if s.now < start {
				some.load = c.load * min(1, 2-(start-s.now).Seconds())
			}
			some.offer(step)
		}
	}
	s.run(promise)
	return all
}

func TestCellsCarryEachOther(t *testing.T) {
	alone(t)
	for _, c := range cellsCases {
		for seed := range *cellSeeds {
			t.Run(fmt.Sprint(c.name, "/seed-", seed+1), func(t *testing.T) {
				var all []*callers
				if err := enact(t, seed+1, shape{4, 7, frost.FROST3}, nil, func(s *saga) { all = c.run(s) }).Err; err != nil {
					t.Fatal(err)
				}
				for i, some := range all {
					t.Logf("%v in time%s; away%s", some.via, some.course(&some.inTime, c.length), some.course(&some.away, c.length))
					from, bar := time.Duration(0), 1-0.01*10/c.length.Seconds()
					if i == 0 {
						from, bar = time.Second, c.inTime
					}
					if got := some.share(&some.inTime, from, c.length); got < bar {
						t.Errorf("%v has %.1f%% in time", some.via, 100*got)
					}
					if got := some.share(&some.inTime, c.length-time.Second, c.length); i > 0 && got < 0.99 {
						t.Errorf("%v still has only %.1f%% in time", some.via, 100*got)
					}
				}
			})
		}
	}
}
