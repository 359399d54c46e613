package sim

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Rule 15: every queue has a bound. Anyone who can connect may ask for the status.
func TestStatusCallsShareTheirPolls(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		replies := tap[*wire.StatusReply](w)
		const calls = 2000
		whole := 0
		c1.step(func(p *process) {
			for range calls {
				p.coordinator.Status(func(s status.Cell) { whole += len(s.Parties) / 7 })
			}
		})
		w.run(1000 * ms)
		w.require(len(*replies) <= 14 && whole == calls, "%d calls made %d replies, and %d got every party's", calls, len(*replies), whole)
	})
}

// Between bad requests, of which there are hundreds a second, good ones are signed as ever.
func TestBadRequestsCostTheirClientsOthersNothing(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustSign(c1, w.fresh(c1))
		for range 8 {
			requests := []request{w.fresh(c1)}
			for range 100 {
				r := w.fresh(c1)
				r.forged = true
				requests = append(requests, r)
			}
			calls := w.submit(c1, requests...)
			w.await(calls...)
			w.require(calls[0].signed(), "a good request got %v", calls[0].Refusal)
			for _, c := range calls[1:] {
				w.require(c.Refusal != nil && c.Refusal.Code == service.Denied, "a bad request got %v", c.Refusal)
			}
		}
	})
}

func TestAClientThatIsAlwaysDeniedStopsBurningNonces(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustSign(c1, w.fresh(c1))
		flood := func() {
			var requests []request
			for range 32 {
				r := w.fresh(c1)
				r.forged = true
				requests = append(requests, r)
			}
			w.await(w.submit(c1, requests...)...)
		}
		for range 12 {
			flood()
		}
		spends := tap[*wire.Spend](w)
		flood()
		w.require(len(*spends) == 0, "%d spends were sent", len(*spends))
		w.mustSign(c1, w.fresh(c1))
	})
}

func TestAClientThatIsMostlyRefusedStopsFillingTheJournals(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.referee.Threat.Tampered = w.cluster.Everyone() // since it takes every key to exist
		flood := func() {
			w.mustSign(c1, w.fresh(c1))
			var requests []request
			for range 32 {
				r := w.fresh(c1)
				r.key[0]++
				requests = append(requests, r)
			}
			w.await(w.submit(c1, requests...)...)
		}
		for range 12 {
			flood()
		}
		spends, recorded := tap[*wire.Spend](w), 0
		flood()
		for _, s := range *spends {
			recorded = max(recorded, len(s.m.Items))
		}
		w.require(len(*spends) == w.cluster.Threshold && recorded == 1, "%d spends were sent, with up to %d requests", len(*spends), recorded)
	})
}

func TestStrangersCannotCrowdOutKeyCalls(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.mustSign(c1, w.fresh(c1))
		get, create := service.GetKey{ID: w.confirmed[0]}, service.CreateKeys{Group: service.DefaultGroup, Labels: []string{"new"}}
		toGet, toCreate := service.Approval{Client: w.tagger.Client()}, service.Approval{Client: w.tagger.Client()}
		w.tagger.Tags(get.Digest(w.cluster.ID), &toGet.Tags)
		w.tagger.Tags(create.Digest(w.cluster.ID), &toCreate.Tags)
		served := 0
		count := func(refusal *service.Refusal) {
			w.require(refusal == nil, "an accepted client got %v", refusal)
			served++
		}
		c1.step(func(p *process) {
			desk := p.coordinator.Desk()
			for i := range 5000 {
				stranger := service.Approval{Client: ident.Client{9, byte(i), byte(i >> 8)}}
				if i%2 == 0 {
					stranger = service.Approval{Client: w.tagger.Client(), Unproven: true}
				}
				desk.Get(get, stranger, func(service.KeyInfo, *service.Refusal) {})
				desk.Create(create, stranger, func(service.Created, *service.Refusal) {})
			}
			desk.Get(get, toGet, func(_ service.KeyInfo, r *service.Refusal) { count(r) })
			desk.Create(create, toCreate, func(_ service.Created, r *service.Refusal) { count(r) })
		})
		w.run(1000 * ms)
		w.require(served == 2, "%d of an accepted client's 2 calls were answered within a second", served)
	})
}
