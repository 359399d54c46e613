package sim

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
)

// These runs load a coordinator's controllers at real rates, from three sites,
// against parties of limited speed. All times are simulated.

const (
	promise = 250 * ms
	// usualRate is one coordinator's share of the peak.
	usualRate = 4300
	// pairTime lets a party sign 20,000 requests a second, and so a cell 35,000.
	pairTime = 50 * time.Microsecond
	// cellRate and lastFourRate are those capacities, for each coordinator.
	cellRate, lastFourRate = 35000 / maxCoordinators, 20000 / maxCoordinators
	// failover is the silence after which the SDK goes to another coordinator.
	failover = 100 * ms
	// strikeAt is when a run's fault comes, and from when it is judged.
	strikeAt = time.Second
)

var farTrips = [3][3]time.Duration{{ms / 2, 80 * ms, 200 * ms}, {80 * ms, ms / 2, 150 * ms}, {200 * ms, 150 * ms, ms / 2}}

// loaded is a world under open-loop load.
type loaded struct {
	*world
	trips [3][3]time.Duration
	// By party: its cores' time for a request, its inbound link's, and its links' extra delay.
	pairTime, linkTime, lag [ident.MaxParties + 1]time.Duration
	linkFreeAt              [ident.MaxParties + 1]time.Duration
	jitter                  time.Duration  // the longest that any process may stall, twice a second
	lossy                   float64        // the share of spends that never arrive
	retries                 float64        // the share of requests that are sent again, elsewhere, once signed
	mute                    ident.PartySet // parties that beat, and answer no spend
	grudging                ident.PartySet // parties that send no receipt, and so alone can answer
	rate                    func(since time.Duration) float64
	sendsLate               map[ident.Peer]time.Duration
	overtaking              float64 // the share of requests that are sent again, elsewhere, within 30 ms
	persistent              bool    // callers take a refused call to another coordinator, one for every ten new calls
	mayRepeat               float64

	start, judgedAt         time.Duration
	refused                 bool
	homes                   []*process      // of the three groups of callers
	sent                    []*service.Call // by the first group
	offered, inTime, spent  int
	signedIn                [16]int // by second since the strike
	repeats                 repeater
	slowest, slowestRefusal time.Duration
	resentAt                map[*service.Call]time.Duration
	refusals                map[string]int
}

type loadCase struct {
	name    string
	seconds int // after the strike
	// judgedFrom is how long after the strike the requests begin that must be in time.
	judgedFrom time.Duration
	prepare    func(*loaded)
	strike     func(*loaded)
	goesOn     func(*loaded) bool // past its seconds; may be nil
	// The least share of requests in time, and the capacity of which each second from settled on must reach 80%.
	inTime            float64
	repeatsInTime     float64
	capacity, settled int
	refusedBy         time.Duration // if set, the longest that a refusal may take
	cause             string        // that most refusals must name
	tripsAllow        float64       // if its trips rule out its bar, which is a known bug, the share that must still be in time
}

func steadily(rate float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return rate }
}

func (l *loaded) each(parties ident.PartySet, f func(*process)) {
	for p := range parties.All() {
		f(l.first(p))
	}
}

func slowDisk(p *process) { p.slowness[host.IO] = 600 * ms }
func oneSite(l *loaded)   { l.trips = [3][3]time.Duration{} }
func lastFour(l *loaded)  { l.each(set(1, 4, 6), l.kill); l.settle() }
func idle(l *loaded)      { l.rate = steadily(20) }

// A share in time of 97.5% over four seconds is 99% over ten.
var loadCases = []loadCase{
	{name: "steady", seconds: 2, inTime: 1},
	{name: "far", seconds: 3, inTime: 1, prepare: func(l *loaded) { l.trips = farTrips }},
	{name: "jitter", seconds: 4, inTime: 0.99, strike: func(l *loaded) { l.jitter = 90 * ms }},
	{name: "shared-hosts", seconds: 3, inTime: 0.99, strike: func(l *loaded) { l.withhold(0.1, time.Minute) }},
	{name: "starved-return", seconds: 7, judgedFrom: 5 * time.Second, inTime: 0.99, strike: func(l *loaded) {
		l.withhold(0.4, 4*time.Second)
		l.after(2*time.Second, l.killAll(1, 4, 6))
	}},
	{name: "lost-spends", seconds: 4, inTime: 0.995, strike: func(l *loaded) { l.lossy = 0.002 }},
	{name: "three-lose-power", seconds: 4, inTime: 0.99, strike: func(l *loaded) { l.each(set(1, 4, 6), l.cutPower) }},
	{name: "three-machines-lose-power", seconds: 4, inTime: 0.985, prepare: func(l *loaded) { l.retries = 0.02 }, strike: func(l *loaded) {
		l.each(set(1, 4, 6), l.cutPower)
		l.cutPower(l.homes[0])
		l.after(failover, l.failOver)
	}},
	{name: "three-freeze", seconds: 4, inTime: 0.99, strike: func(l *loaded) {
		l.each(set(2, 5, 7), (*process).pause)
		l.after(2*time.Second, func() { l.each(set(2, 5, 7), (*process).resume) })
	}},
	{name: "three-cut-off", seconds: 4, inTime: 0.99, strike: func(l *loaded) { l.leaveOneLane(1, 4, 6) }},
	{name: "three-withhold", seconds: 6, inTime: 0.99, strike: func(l *loaded) { l.mute = set(1, 4, 6) }},
	{name: "three-withhold-receipts", seconds: 6, inTime: 0.99, strike: func(l *loaded) { l.grudging = set(1, 4, 6) }},
	{name: "one-slows", seconds: 4, inTime: 0.975, strike: func(l *loaded) { l.pairTime[4] *= 20 }},
	{name: "one-link-slows", seconds: 4, inTime: 0.975, strike: func(l *loaded) { l.lag[4] = 150 * ms }},
	// A third of the callers stay with that machine. It sends twice for each call (rule 30), which alone takes 300 ms.
	{name: "one-machine-sends-late", seconds: 4, inTime: 0.975, tripsAllow: 0.65, strike: func(l *loaded) {
		l.sendsLate = map[ident.Peer]time.Duration{l.first(6).peer: 150 * ms, l.homes[2].peer: 150 * ms}
	}},
	{name: "repeats-overtake", seconds: 4, inTime: 0.999, repeatsInTime: 0.999, strike: func(l *loaded) { l.overtaking = 0.02 }},
	{name: "step-to-80%", seconds: 1, inTime: 0.99, prepare: idle, strike: func(l *loaded) { l.rate = steadily(0.8 * cellRate) }},
	{name: "rising", seconds: 5, capacity: 35000, settled: 1, cause: "overloaded", strike: func(l *loaded) {
		l.rate = func(since time.Duration) float64 { return min(3, 0.4+0.8*since.Seconds()) * cellRate }
	}},
	{name: "flood", seconds: 3, capacity: 35000, cause: "overloaded", prepare: oneSite, strike: func(l *loaded) { l.rate = steadily(3 * cellRate) }},
	{name: "threefold", seconds: 4, inTime: 0.9 / 3, capacity: 35000, refusedBy: promise, cause: "overloaded", strike: func(l *loaded) {
		l.rate, l.persistent = steadily(3*cellRate), true
	}},
	{name: "after-threefold", seconds: 3, judgedFrom: 2 * time.Second, inTime: 0.99, strike: func(l *loaded) {
		l.rate, l.persistent = steadily(3*cellRate), true
		l.after(time.Second, func() { l.rate = steadily(0.8 * cellRate) })
	}},
	{name: "flood-one-weak", seconds: 4, capacity: 32500, settled: 1, strike: func(l *loaded) { l.rate, l.pairTime[4] = steadily(2*cellRate), 2*pairTime }},
	{name: "unlike-machines", seconds: 5, capacity: 31000, settled: 1, strike: func(l *loaded) {
		l.rate, l.pairTime[4], l.pairTime[7] = steadily(1.3*cellRate), pairTime*3/2, pairTime*3/2
	}},
	{name: "weak-parties", seconds: 3, inTime: 0.99, strike: func(l *loaded) { l.each(l.cluster.Everyone(), func(p *process) { l.pairTime[p.peer.Party] *= 2 }) }},
	{name: "flood-full-links", seconds: 3, capacity: 35000, strike: func(l *loaded) { l.rate, l.linkTime, l.pairTime = steadily(2*cellRate), l.pairTime, l.linkTime }},
	{name: "full-links", seconds: 4, capacity: 20000, prepare: lastFour, strike: func(l *loaded) {
		l.rate, l.linkTime, l.pairTime = steadily(2*lastFourRate), l.pairTime, l.linkTime
	}},
	{name: "last-four-stall", seconds: 3, inTime: 0.834, prepare: lastFour, strike: func(l *loaded) {
		l.first(5).pause() // no service is owed until it resumes
		l.after(400*ms, l.first(5).resume)
	}},
	{name: "last-four-slow-party", seconds: 6, capacity: 2000, settled: 2, cause: "party 5", prepare: lastFour, strike: func(l *loaded) { l.pairTime[5] *= 10 }},
	{name: "three-slow-disks", seconds: 4, inTime: 0.975, strike: func(l *loaded) { l.each(set(1, 2, 3), slowDisk) }},
	{name: "last-four-slow-disks", seconds: 4, capacity: usualRate * maxCoordinators, settled: 1, prepare: lastFour, strike: func(l *loaded) {
		l.each(set(2, 3, 5), func(p *process) { p.slowness[host.IO] = 300 * ms })
	}},
	{name: "last-four-stuck-disks", seconds: 2, cause: "the disk is slow at parties 2, 3 and 5", prepare: lastFour, strike: func(l *loaded) {
		l.each(set(2, 3, 5), func(p *process) { p.slowness[host.IO] = 4 * time.Second })
	}},
	{name: "last-four-longer-route", seconds: 5, capacity: 3 * usualRate * maxCoordinators, settled: 3, prepare: func(l *loaded) {
		lastFour(l)
		l.pairTime, l.rate = [ident.MaxParties + 1]time.Duration{}, steadily(3*usualRate)
	}, strike: func(l *loaded) { l.lag[5], l.lag[7] = 30*ms, 30*ms }},
	{name: "last-four-slow-link", seconds: 6, capacity: usualRate * maxCoordinators, settled: 3, prepare: lastFour, strike: func(l *loaded) { l.lag[5] = 140 * ms }},
}

func (l *loaded) carry(pc parcel) bool {
	from, to := pc.from(), pc.to.owner
	p, items := to.peer.Party, time.Duration(0)
	l.refused = l.refused || pc.kind == wire.TypeShares // while a spend is being delivered
	if pc.kind == wire.TypeShares && l.mute.Has(from.peer.Party) || pc.kind == wire.TypeReceipt && l.grudging.Has(from.peer.Party) {
		return false
	}
	if pc.kind == wire.TypeSpend {
		m, _ := wire.Decode(pc.encoded)
		items = time.Duration(len(m.(*wire.Spend).Items))
		if l.start != 0 && l.now >= l.start {
			l.spent += int(items)
		}
		if l.chance(l.lossy) {
			return false
		}
	}
	l.after(l.trips[from.site()][to.site()]/2+l.lag[from.peer.Party]+l.lag[p]+l.sendsLate[from.peer], func() {
		l.linkFreeAt[p] = max(l.linkFreeAt[p], l.now) + items*l.linkTime[p]
		l.after(l.linkFreeAt[p]-l.now, func() {
			to.busyUntil, l.refused = max(to.busyUntil, l.now)+items*l.pairTime[p], false
			if pc.deliver(); l.refused {
				to.busyUntil -= items * l.pairTime[p] * 9 / 10
			}
		})
	})
	return false
}

// Answer implements service.Caller. Ref is when the call was made.
func (l *loaded) Answer(c *service.Call) {
	sent := time.Duration(c.Ref)
	if l.slowest = max(l.slowest, l.now-max(sent, l.resentAt[c])); c.Refusal != nil {
		l.refusals[c.Refusal.Message]++
		l.slowestRefusal = max(l.slowestRefusal, l.now-max(sent, l.resentAt[c]))
		if l.persistent && l.mayRepeat >= 1 {
			again := *c
			again.Refusal, l.resentAt[&again] = nil, l.now
			l.mayRepeat--
			l.after(0, func() { l.hand(pick(l.world, l.homes...), &again) })
		}
		return
	}
	if l.chance(l.retries) {
		again := *c
		again.Caller = nobody{}
		l.after(promise, func() { l.hand(pick(l.world, l.homes...), &again) })
	}
	if second := int((l.now - l.start) / time.Second); l.now >= l.start && second < len(l.signedIn) {
		l.signedIn[second]++
	}
	if sent >= l.judgedAt && l.now-sent <= promise {
		l.inTime++
	}
}

// callBy is a client's request for a fresh ID. Its Ref is the time.
func (l *loaded) callBy(via *process, client *approval.Tagger, caller service.Caller) *service.Call {
	r, ok := l.newRequest(via, l.confirmed[0])
	l.require(ok, "%v has no stamp", via)
	c := &service.Call{Client: client.Client(), ID: r.id, Key: r.key, Message: []byte(r.message), Caller: caller, Ref: uint64(l.now)}
	c.MessageHash = sha256.Sum256(c.Message)
	client.Tags(approval.Sign(l.cluster.ID, r.id, r.key, "", c.MessageHash), &c.Tags)
	l.referee.Approve(c)
	return c
}

// offer gives a coordinator n new requests.
func (l *loaded) offer(via *process, n int) {
	var calls []*service.Call
	for range n {
		c := l.callBy(via, l.tagger, l)
		if calls = append(calls, c); l.chance(l.overtaking) {
			l.overtake(via, *c)
		}
	}
	if l.mayRepeat += float64(n) / 10; l.now >= l.judgedAt {
		l.offered += n
	}
	if via == l.homes[0] {
		l.sent = append(l.sent, calls...)
	}
	l.hand(via, calls...)
}

func (l *loaded) hand(via *process, calls ...*service.Call) {
	via.step(func(p *process) { p.coordinator.Submit(calls) })
}

// overtake repeats a call at another coordinator, mostly before its first try has ended.
func (l *loaded) overtake(first *process, again service.Call) {
	others := slices.DeleteFunc(slices.Clone(l.homes), func(p *process) bool { return p == first })
	l.after(l.upTo(30*ms), func() {
		again.Caller, again.Ref = &l.repeats, uint64(l.now)
		l.repeats.sent++
		l.hand(pick(l.world, others...), &again)
	})
}

// repeater counts the repeats that got a signature in time.
type repeater struct {
	*world
	sent, inTime int
}

// Answer implements service.Caller.
func (r *repeater) Answer(c *service.Call) {
	if c.Refusal == nil && r.now-time.Duration(c.Ref) <= promise {
		r.inTime++
	}
}

type nobody struct{}

func (nobody) Answer(*service.Call) {}

// failOver moves the first group of callers, who send again what has had no answer.
func (l *loaded) failOver() {
	l.homes[0] = l.homes[2]
	open := slices.DeleteFunc(l.sent, func(c *service.Call) bool { return c.Refusal != nil || c.Signature != [64]byte{} })
	for _, c := range open {
		l.resentAt[c] = l.now
	}
	l.hand(l.homes[0], open...)
	l.sent = nil
}

func (c *loadCase) run(seed uint64) (*loaded, error) {
	l := &loaded{trips: roundTrips, rate: steadily(usualRate), refusals: map[string]int{}, resentAt: map[*service.Call]time.Duration{}}
	for p := range l.pairTime {
		l.pairTime[p] = pairTime
	}
	return l, play(seed, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
		l.world, l.repeats.world = w, w
		w.appoint(1024)
		w.size(ident.MaxBlockSize, 0)
		w.filter = l.carry
		w.boot(maxCoordinators)
		l.homes = w.coordinators()
		if c.prepare != nil {
			c.prepare(l)
		}
		w.run(2*time.Second + w.upTo(100*ms))
		l.start, l.judgedAt = w.now+strikeAt, w.now+strikeAt+c.judgedFrom
		if c.strike != nil {
			w.after(strikeAt, func() { c.strike(l) })
		}
		const step = 2 * ms
		for owed := 0.0; (w.now < l.start+time.Duration(c.seconds)*time.Second || c.goesOn != nil && c.goesOn(l)) && !w.failed(); w.run(step) {
			owed += l.rate(w.now-l.start) * step.Seconds()
			for _, via := range l.homes {
				l.offer(via, int(owed))
			}
			owed -= float64(int(owed))
			for _, p := range w.processes {
				if l.jitter > 0 && !p.paused && w.chance(2*step.Seconds()) {
					p.pause()
					w.after(w.upTo(l.jitter), p.resume)
				}
			}
		}
		w.run(1200 * ms)
	}).Err
}

func (l *loaded) shareInTime() float64 { return float64(l.inTime) / float64(l.offered) }

func (l *loaded) worstSecond(c *loadCase) int { return slices.Min(l.signedIn[c.settled:c.seconds]) }

func (l *loaded) commonestRefusal() (text string) {
	for other, n := range l.refusals {
		if n > l.refusals[text] || n == l.refusals[text] && other < text {
			text = other
		}
	}
	return text
}

// BenchmarkControllers reports each case. Each iteration is the next seed.
func BenchmarkControllers(b *testing.B) {
	for _, c := range loadCases {
		b.Run(c.name, func(b *testing.B) {
			inTime, worst, spent, signed, slowest := 1.0, 1<<30, 0, 0, time.Duration(0)
			for seed := uint64(1); b.Loop(); seed++ {
				l, err := c.run(seed)
				if err != nil {
					b.Fatalf("seed %d: %v", seed, err)
				}
				inTime, worst, slowest = min(inTime, l.shareInTime()), min(worst, l.worstSecond(&c)), max(slowest, l.slowest)
				for _, n := range l.signedIn {
					signed += n
				}
				spent += l.spent
				b.Log(l.shareInTime(), l.signedIn[:c.seconds], l.refusals)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(100*inTime, "%-in-time")
			b.ReportMetric(float64(worst), "worst-second")
			b.ReportMetric(float64(spent)/4/float64(signed), "spends/signature")
			b.ReportMetric(float64(slowest/ms), "slowest-ms")
		})
	}
}
