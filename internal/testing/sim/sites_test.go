package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
)

// Parties 1 to 3 are at site 0, 4 and 5 at site 1, and 6 and 7 at site 2.
// Coordinator i is at site i-1.
var roundTrips = [3][3]time.Duration{{ms / 2, 20 * ms, 70 * ms}, {20 * ms, ms / 2, 50 * ms}, {70 * ms, 50 * ms, ms / 2}}

func siteOf(p ident.Party) int { return [...]int{0, 0, 0, 1, 1, 2, 2}[p-1] }

func (p *process) site() int {
	if p.peer.IsParty() {
		return siteOf(p.peer.Party)
	}
	return int(p.peer.Coordinator) - 1
}

// BenchmarkSites reports what callers see in simulated time, with 1,000
// requests a second from three sites and one fault in each four-second run. The
// dead start again after 1.5 s.
//
// Each iteration is the next seed, so -benchtime 20x always gives the same figures.
func BenchmarkSites(b *testing.B) {
	for _, c := range []struct {
		name        string
		parties     ident.PartySet
		coordinator uint16
		end         func(*world, *process)
	}{
		{"steady", 0, 0, nil},
		{"party-killed", set(1), 0, (*world).kill},
		{"three-lose-power", set(1, 2, 3), 0, (*world).cutPower},
		{"coordinator-killed", 0, 1, (*world).kill},
		{"near-machine-lost", set(1), 1, (*world).cutPower},
		{"far-machine-lost", set(4), 2, (*world).cutPower},
	} {
		b.Run(c.name, func(b *testing.B) {
			var t tally
			for seed := uint64(1); b.Loop(); seed++ {
				r := play(seed, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
					t.run(w, func(p *process) {
						if c.parties.Has(p.peer.Party) || !p.peer.IsParty() && p.peer.Coordinator == c.coordinator {
							c.end(w, p)
						}
					})
				})
				if r.Err != nil {
					b.Fatalf("seed %d: %v", seed, r.Err)
				}
			}
			t.report(b)
		})
	}
}

// tally is what became of the requests of some runs.
type tally struct {
	requests, retries, unknown int
	took                       []time.Duration // of those that were signed
}

func (t *tally) run(w *world, strike func(*process)) {
	w.size(64, 8)
	w.filter = w.acrossSites
	w.boot(maxCoordinators)
	w.fill()
	w.after(2*time.Second+w.upTo(100*ms), func() {
		for _, p := range slices.Clone(w.processes) {
			if strike(p); p.dead {
				w.after(1500*ms, func() { w.revive(p) })
			}
		}
		for _, c := range slices.Clone(w.waiting) {
			if !c.answered && c.via.dead {
				c.then(c) // its session moves, and resends at once
			}
		}
	})
	for range 4000 {
		via := pick(w, w.coordinators()...)
		t.requests++
		t.insist(w, via, w.fresh(via), w.now)
		w.run(w.upTo(2 * ms))
	}
	w.run(3 * time.Second)
}

// insist sends a request until it has a final answer.
func (t *tally) insist(w *world, via *process, r request, since time.Duration) {
	w.submit(via, r)[0].then = func(c *call) {
		switch {
		case c.signed():
			t.took = append(t.took, w.now-since)
		case c.answered && c.Refusal.Code == service.OutcomeUnknown, c.inDoubt() && w.now-since > time.Second:
			t.unknown++
		default:
			if c.answered {
				t.retries++
			}
			t.insist(w, pick(w, w.coordinators()...), r, since)
		}
	}
}

func (t *tally) report(b *testing.B) {
	slices.Sort(t.took)
	at := func(q float64) float64 { return float64(t.took[int(q*float64(len(t.took)))]) / float64(ms) }
	inTime, _ := slices.BinarySearch(t.took, 250*ms)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(at(0.5), "p50-ms")
	b.ReportMetric(at(0.99), "p99-ms")
	b.ReportMetric(float64(t.requests), "requests")
	b.ReportMetric(float64(len(t.took)-inTime), "over-250ms")
	b.ReportMetric(float64(t.retries), "told-to-retry")
	b.ReportMetric(float64(t.unknown), "outcome-unknown")
	b.ReportMetric(float64(t.requests-len(t.took)-t.unknown), "still-retrying")
}

// acrossSites is a filter that delays each message by half its sites' round trip.
func (w *world) acrossSites(pc parcel) bool {
	w.after(roundTrips[pc.from().site()][pc.to.owner.site()]/2, pc.deliver)
	return false
}
