package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party"
)

const (
	// scale is how many real nonce pairs or requests each one here stands for.
	scale = 128
	// blockTime is about what a real block takes without AVX-512.
	blockTime = 8 * ms
)

// timeline is a steady load through every coordinator, and what became of it.
type timeline struct {
	w       *world
	waits   []time.Duration
	refused int
}

// atScale boots the default pool and three coordinators on machines with so many cores.
func (w *world) atScale(cores int, shared bool) *timeline {
	w.tuning = party.DefaultTuning(5_000_000 / scale)
	w.tuning.BlockSize, w.tuning.Cores = ident.MaxBlockSize/scale, max(cores, 4)
	var all []*machine
	for p := range w.cluster.Everyone().All() {
		if !shared || all == nil {
			all = append(all, &machine{freeAt: make([]time.Duration, cores)})
		}
		w.machines[p] = all[len(all)-1]
	}
	w.boot(3)
	w.run(3 * time.Second)
	w.fill()
	for _, m := range all {
		m.cost = [host.IO]time.Duration{host.Sign: ms / 2, host.Refill: blockTime, host.Background: blockTime}
	}
	return &timeline{w: w}
}

// carry sends so many requests a second, before scaling, for a while.
func (tl *timeline) carry(rate int, d time.Duration) {
	const step = 10 * ms
	w, vias := tl.w, tl.w.coordinators()
	for i, sent := 0, 0; i < int(d/step) && !w.failed(); i++ {
		via, askedAt := vias[i%len(vias)], w.now
		var requests []request
		for ; sent < (i+1)*rate/scale/int(time.Second/step); sent++ {
			if r, ok := w.newRequest(via, w.confirmed[0]); ok {
				requests = append(requests, r)
			} else {
				tl.refused++
			}
		}
		for _, c := range w.submit(via, requests...) {
			c.then = func(c *call) {
				if c.signed() {
					tl.waits = append(tl.waits, w.now-askedAt)
				} else {
					tl.refused++
				}
			}
		}
		w.run(step)
	}
}

// demand requires all but so many requests in a hundred to have been in time, and starts afresh.
func (tl *timeline) demand(t *testing.T, when string, latePercent int) {
	slices.Sort(tl.waits)
	inTime, _ := slices.BinarySearch(tl.waits, 250*ms)
	all, pool := len(tl.waits)+tl.refused, 0
	for _, p := range tl.w.parties() {
		pool += p.party.Status().Pool * scale / len(tl.w.parties())
	}
	if tl.w.require(100*(all-inTime) <= latePercent*all && inTime > 0, "%s: %d of %d were in time", when, inTime, all); inTime > 0 {
		t.Logf("%s: %d of %d late, p99 %v, pool %d", when, all-inTime, all, tl.waits[len(tl.waits)*99/100].Round(ms), pool)
	}
	tl.waits, tl.refused = nil, 0
}

func underLoad(t *testing.T, script func(*world)) {
	if testing.Short() {
		t.Skip("it signs thousands of requests in one goroutine")
	}
	t.Parallel()
	if r := play(1, shape{4, 7, frost.FROST3}, Options{}, script); r.Err != nil {
		t.Error(r.Err)
	}
}

func (w *world) killAll(parties ...ident.Party) (revive func()) {
	var dead []*process
	for _, p := range parties {
		dead = append(dead, w.first(p))
		w.kill(w.first(p))
	}
	return func() {
		for _, p := range dead {
			w.revive(p)
		}
	}
}

// Three restarts burn every reserve and all lanes but one, and seven parties restock on one core.
func TestRestockingOnSharedCoresMakesNoRequestLate(t *testing.T) {
	underLoad(t, func(w *world) {
		tl := w.atScale(1, true)
		tl.carry(10000, time.Second)
		w.killAll(1, 2, 3)()
		tl.carry(10000, 4*time.Second)
		tl.demand(t, "after three restarts", 1)
		w.killAll(5, 6, 7)
		tl.carry(10000, 2*time.Second)
		tl.demand(t, "on the lane of those three", 1)
	})
}

func TestARestartedPartyCanSoonCarryTheLoad(t *testing.T) {
	underLoad(t, func(w *world) {
		tl := w.atScale(4, false)
		w.killAll(1)()
		tl.carry(30000, 1500*ms)
		tl.demand(t, "after one restart", 1)
		w.killAll(2, 4, 6)
		tl.carry(180000, time.Second)
		tl.demand(t, "as it takes six times the peak", 1)
	})
}

func TestRefillKeepsUpWithACellAtItsLimit(t *testing.T) {
	underLoad(t, func(w *world) {
		tl := w.atScale(4, false)
		tl.carry(300000, 3*time.Second)
		tl.demand(t, "on seven parties", 1)
		w.killAll(1, 2, 3)
		tl.carry(180000, 4*time.Second)
		tl.demand(t, "on four", 1)
	})
}

func TestACellSignsSoonAfterAllSevenStart(t *testing.T) {
	underLoad(t, func(w *world) {
		tl := w.atScale(4, false)
		revive := w.killAll(1, 2, 3, 4, 5, 6, 7)
		w.settle()
		revive()
		w.run(500 * ms)
		tl.carry(30000, 2*time.Second)
		tl.demand(t, "from half a second after a cold start", 1)
	})
}

// A party can make 25,000 pairs a second here. The reserve has to find the rest.
func TestTheReserveCarriesABurstThatOutrunsTheCores(t *testing.T) {
	underLoad(t, func(w *world) {
		tl := w.atScale(4, false)
		for _, m := range w.machines[1:8] {
			m.cost[host.Refill], m.cost[host.Background] = 10*blockTime, 10*blockTime
		}
		w.killAll(7)
		tl.carry(150000, 12*time.Second)
		tl.demand(t, "with slow arithmetic", 0)
	})
}
