package pick

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/judge"
	"keelway.example/oncesig/internal/coordinator/timing"
)

const (
	ms  = time.Millisecond
	now = time.Minute
)

func lane(latency time.Duration, parties ...ident.Party) *Lane {
	l := &Lane{Forecast: judge.Forecast{Latency: latency}}
	for _, p := range parties {
		l.Parties = l.Parties.With(p)
	}
	return l
}

func late(lag time.Duration, state judge.State) judge.Lateness {
	return judge.Lateness{Lag: lag, State: state}
}

func failOften(p *Picker, l *Lane) {
	for i := range 10 {
		p.Failed(l, now-time.Duration(10-i)*timing.Heartbeat)
	}
}

func TestBest(t *testing.T) {
	const first, twin, distant = 0, 1, 2
	for _, c := range []struct {
		what   string
		change func(p *Picker, ls []*Lane)
		want   int
	}{
		{"the first of those that are about as quick", func(*Picker, []*Lane) {}, first},
		{"the one in use stays", func(p *Picker, ls []*Lane) { ls[first].Latency = 26 * ms; p.Use(ls[twin]) }, twin},
		{"but not if it is much slower", func(p *Picker, ls []*Lane) { p.Use(ls[distant]) }, first},
		{"a beat that is a little late", func(_ *Picker, ls []*Lane) { ls[first].Lateness = late(timing.Slack, judge.Prompt) }, first},
		{"a later one", func(_ *Picker, ls []*Lane) { ls[first].Lateness = late(2*timing.Slack, judge.Late) }, twin},
		{"young lanes wait", func(_ *Picker, ls []*Lane) { ls[first].Young, ls[twin].Young = true, true }, distant},
		{"unless all are young", func(_ *Picker, ls []*Lane) { ls[first].Young, ls[twin].Young, ls[distant].Young = true, true, true }, first},
		{"or the stocked one is silent", func(_ *Picker, ls []*Lane) {
			ls[first].Young, ls[twin].Young, ls[distant].Lateness = true, true, late(2*timing.Silence, judge.Silent)
		}, first},
		{"or keeps failing", func(p *Picker, ls []*Lane) { ls[first].Young, ls[twin].Young = true, true; failOften(p, ls[distant]) }, first},
		{"or is too far to keep the promise", func(_ *Picker, ls []*Lane) {
			ls[first].Young, ls[twin].Young, ls[distant].Network = true, true, timing.Promise
		}, first},
		{"a far lane is crossed twice", func(_ *Picker, ls []*Lane) {
			ls[first].Latency, ls[twin].Latency, ls[distant].Network = 100*ms, 100*ms, 70*ms
		}, first},
		{"a lost batch is no reason to go far", func(p *Picker, ls []*Lane) { p.Dropped(ls[first], now); p.Dropped(ls[twin], now) }, first},
		{"a failure", func(p *Picker, ls []*Lane) { p.Failed(ls[first], now) }, twin},
		{"a failure long ago", func(p *Picker, ls []*Lane) { p.Failed(ls[first], time.Second) }, first},
		{"a failure that silence explains", func(p *Picker, ls []*Lane) {
			ls[first].Lateness = late(time.Second, judge.Silent)
			p.Failed(ls[first], now)
			ls[first].Lateness = judge.Lateness{}
		}, first},
		{"a member that is leaving", func(_ *Picker, ls []*Lane) { ls[first].Shunned, ls[twin].Shunned = true, true }, distant},
		{"silence outweighs any penalty", func(p *Picker, ls []*Lane) {
			failOften(p, ls[distant])
			ls[first].Lateness, ls[twin].Lateness = late(timing.Silence+1, judge.Silent), late(timing.Silence+1, judge.Silent)
		}, distant},
		{"a stall is waited out", func(p *Picker, ls []*Lane) {
			failOften(p, ls[distant])
			ls[first].Lateness, ls[twin].Lateness = late(timing.Silence, judge.Late), late(timing.Silence, judge.Late)
		}, first},
		{"but not when several parties are late", func(p *Picker, ls []*Lane) {
			failOften(p, ls[distant])
			ls[first].Lateness, ls[twin].Lateness = late(2*timing.Slack, judge.Silent), late(2*timing.Slack, judge.Silent)
		}, distant},
		{"a conviction outweighs silence", func(p *Picker, ls []*Lane) { p.Convict(1, now); ls[distant].Lateness = late(time.Second, judge.Silent) }, distant},
		{"a sentence ends", func(p *Picker, _ []*Lane) { p.Convict(1, now-timing.Sentence) }, first},
		{"a convict is used if all lanes have it", func(p *Picker, _ []*Lane) { p.Convict(2, now) }, first},
		{"or if all other lanes keep failing", func(p *Picker, ls []*Lane) { p.Convict(1, now); failOften(p, ls[distant]) }, first},
	} {
		p, ls := New(), []*Lane{lane(22*ms, 1, 2, 3, 4), lane(20*ms, 1, 2, 3, 5), lane(70*ms, 2, 5, 6, 7)}
		if c.change(&p, ls); p.Best(ls, now) != c.want {
			t.Errorf("%s: got lane %d", c.what, p.Best(ls, now))
		}
	}
	if p := New(); p.Best(nil, now) != -1 {
		t.Error("it found a lane among none")
	}
}

func TestOnlyAHeavyLoadIsSharedOut(t *testing.T) {
	for _, c := range []struct {
		what     string
		rate     float64
		delay    time.Duration
		ownDoing time.Duration
		far      time.Duration // the latency of lanes with party 6 or 7
		want     int           // parties that get an even share
	}{
		{"a light load on busy parties", heavyRate / 2, 30 * ms, 0, 70 * ms, 4},
		{"a heavy load on parties with room", 2 * heavyRate, 3 * ms, 0, 70 * ms, 4},
		{"a heavy load on busy parties", 2 * heavyRate, 30 * ms, 0, 70 * ms, 7},
		{"a heavy load that the near parties have room for", 2 * heavyRate, 15 * ms, 0, 70 * ms, 5},
		{"a light load on weak parties", heavyRate / 2, 60 * ms, 0, 70 * ms, 7},
		{"two parties are very far", 2 * heavyRate, 30 * ms, 0, 200 * ms, 5},
		{"too far to queue and keep the promise", 2 * heavyRate, 30 * ms, timing.QueueTarget, 150 * ms, 5},
	} {
		p := New()
		var ls []*Lane
		for set := range ident.PartySet(256) {
			if l := (&Lane{Parties: set, Forecast: judge.Forecast{Network: 20 * ms, Latency: 20*ms + c.delay, Queue: c.delay}}); set.Len() == 4 && !set.Has(0) {
				if ls = append(ls, l); set.Has(6) || set.Has(7) {
					l.Network, l.Latency = c.far, c.far+c.delay
				}
			}
		}
		const settling, batches = 200, 700
		var got [8]int
		for i := -settling; i < batches; i++ {
			at := now + time.Duration(i)*5*ms
			if i == 0 {
				clear(got[:]) // it has settled
			}
			if i%10 == 0 {
				p.Balance(0, Waits{})
			}
			p.Load(at, c.rate, 7*c.rate, c.ownDoing)
			l := ls[p.Best(ls, at)]
			p.Use(l)
			p.Sent(l, 100, at)
			for who := range l.Parties.All() {
				got[who]++
			}
		}
		if even := slices.DeleteFunc(slices.Clone(got[:]), func(n int) bool { return n < 4*batches/c.want*97/100 }); len(even) != c.want {
			t.Errorf("%s: the parties got %v", c.what, got[1:])
		}
	}
}

func TestASlowerMachineIsGivenLessUntilItsQueueIsLikeTheOthers(t *testing.T) {
	p, ls := New(), []*Lane{lane(60*ms, 1, 2, 3, 4), lane(60*ms, 1, 2, 3, 5)}
	const perBeat = 10
	var waits Waits
	var longest time.Duration
	for i := range 400 * perBeat {
		at := now + time.Duration(i)*timing.Heartbeat/perBeat
		if i%perBeat == 0 {
			p.Load(at, 2*heavyRate, 2*heavyCell, timing.QueueTarget)
			p.Balance(ls[0].Parties|ls[1].Parties, waits)
		}
		// Party 4 can take a third of the batches, and party 5 all.
		waits[4] = max(0, waits[4]-timing.Heartbeat/perBeat)
		l := ls[p.Best(ls, at)]
		if p.Sent(l, 100, at); l == ls[0] {
			waits[4] += 3 * timing.Heartbeat / perBeat
		}
		if i > 200*perBeat {
			longest = max(longest, waits[4])
		}
	}
	if longest > timing.QueueTarget/2 {
		t.Errorf("its queue reaches %v", longest)
	}
}

// The survivors of an outage are late too for a moment, as they take up the load.
func TestAHeavyLoadIsNotSharedWithTheSilent(t *testing.T) {
	p, ls := New(), []*Lane{lane(60*ms, 2, 5, 6, 7), lane(100*ms, 1, 3, 4, 6)}
	p.queue = timing.QueueTarget
	p.Load(now, 2*heavyRate, 2*heavyCell, 0)
	p.Sent(ls[1], 500, now)
	if ls[0].Lateness, ls[1].Lateness = late(70*ms, judge.Silent), late(20*ms, judge.Silent); p.Best(ls, now) != 1 {
		t.Error("a batch goes to the lane that has been silent for longer")
	}
}

func TestSharingOutEndsWithTheQueueUnlessTheCellIsBusy(t *testing.T) {
	for cellRate, goesOn := range map[float64]bool{30000: false, 2 * heavyCell: true} {
		p := New()
		p.queue = timing.QueueTarget
		for at := now; at < now+2*timing.Calm; at += timing.Heartbeat {
			p.Load(at, 2*heavyRate, cellRate, 0)
			p.queue = 0
		}
		if p.spreading != goesOn {
			t.Errorf("at %v a second in the cell, spreading is %v", cellRate, p.spreading)
		}
	}
}

func TestABriefQueueSharesOutOnlyABusyCellsLoad(t *testing.T) {
	for cellRate, want := range map[float64]bool{30000: false, 2 * heavyCell: true} {
		p := New()
		for i := range 40 {
			if p.queue = 0; i%10 == 9 {
				p.queue = timing.QueueTarget
			}
			p.Load(now+time.Duration(i)*timing.Heartbeat, 10000, cellRate, 0)
		}
		if p.spreading != want {
			t.Errorf("at %v a second in the cell, spreading is %v", cellRate, p.spreading)
		}
	}
}

func TestAFarLaneIsLeftOnceTheNearOneIsSoundAgain(t *testing.T) {
	far := &Lane{Forecast: judge.Forecast{Network: 70 * time.Millisecond, Latency: 77 * time.Millisecond}}
	near := &Lane{Forecast: judge.Forecast{Network: 50 * time.Millisecond, Latency: 59 * time.Millisecond}}
	p := New()
	p.Use(far)
	if p.Best([]*Lane{far, near}, 0) != 1 {
		t.Error("it stays on the far lane")
	}
}
