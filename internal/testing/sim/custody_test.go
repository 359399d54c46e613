package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Something keeps a returned signature from the parties, while its coordinator goes on saying
// that it is well. A member then restarts, so that the members cannot rebuild it.
func TestAReturnedSignatureIsSafeWhileItsCallerLives(t *testing.T) {
	losing := func(w *world, lost func(parcel) bool, length time.Duration) {
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypePublish || !lost(pc) }
		w.after(length, func() { w.filter = nil })
	}
	for name, hinder := range map[string]func(w *world, s *sdk, c1 *process){
		"its acknowledgement is late": func(_ *world, s *sdk, _ *process) {
			s.ackDelay = 1100 * ms
		},
		"its publication is lost": func(w *world, _ *sdk, c1 *process) {
			losing(w, func(pc parcel) bool { return pc.from() == c1 }, time.Minute)
		},
		"its hand-overs are lost too": func(w *world, _ *sdk, _ *process) {
			losing(w, func(parcel) bool { return true }, 40*time.Second)
		},
		"it reaches only the member that restarts": func(w *world, _ *sdk, c1 *process) {
			replies := tap[*wire.Shares](w)
			losing(w, func(pc parcel) bool { return pc.from() == c1 && pc.to.owner != (*replies)[0].from }, time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				s, r, c1, c2 := w.openSDK()
				w.run(time.Second)
				replies := tap[*wire.Shares](w)
				hinder(w, s, c1)
				errands := []*errand{s.sign(r, time.Second), s.sign(w.fresh(c1), time.Second), s.sign(w.fresh(c1), time.Second)}
				w.awaitErrands(errands...)
				w.run(300 * ms)
				w.kill((*replies)[0].from)
				w.run(45 * time.Second)
				for _, e := range errands {
					// It is returned in time, unless no party can be told of it.
					w.require(e.signed() == (name != "its hand-overs are lost too"), "it was returned: %v", e.signed())
					w.require(w.mustSign(c2, e.request) == e.offer.Signature, "another signature was stored")
				}
			})
		})
	}
}

// keeper notes which calls a coordinator has called stored.
type keeper map[*service.Call]bool

func (keeper) Synced(*service.Call)     {}
func (k keeper) Stored(c *service.Call) { k[c] = true }

// One batch has IDs of two stamps, and three parties sit in only the later. A member misses the publication.
func TestOneStampsSignatureDoesNotSpeakForAnothers(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		narrow := w.fresh(c1)
		w.heal(w.cluster.Everyone())
		w.fill()
		w.settle()
		stored := keeper{}
		calls := []*call{w.newCall(c1, w.fresh(c1)), w.newCall(c1, narrow)}
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypePublish || pc.to.owner.peer.Party != 1 }
		for p := range set(5, 6, 7).All() {
			w.first(p).lag = 30 * ms // so that the first four are the best lane
		}
		w.run(3 * time.Second)
		for i, c := range calls {
			c.Try, c.Keeper = ident.Try{Call: uint64(i + 1), Number: 1}, stored
		}
		spends := tap[*wire.Spend](w)
		w.await(w.deliverCalls(c1, calls...)...)
		w.require(len(*spends) == 4, "the two did not share a batch: %v", *spends)
		for _, c := range calls {
			w.takeSilently(c)
		}
		c1.step(func(p *process) {
			p.coordinator.Conclude(calls[0].Client, []ident.Try{calls[0].Try, calls[1].Try}, nil)
		})
		w.run(2 * time.Second)
		w.require(stored[&calls[0].Call] && !stored[&calls[1].Call], "called stored at six parties: %v; at three: %v", stored[&calls[0].Call], stored[&calls[1].Call])
	})
}

// A caller forgets a signature that is called stored, and three of its four signers may then fail together.
func TestASignatureIsNotCalledStoredWhileOnlyItsSignersHaveIt(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		for p := range set(5, 6, 7).All() {
			w.first(p).lag = 5 * ms // so that the first four are the best lane
		}
		w.run(3 * time.Second)
		stored, c := keeper{}, w.newCall(c1, w.fresh(c1))
		c.Try, c.Keeper = ident.Try{Call: 1, Number: 1}, stored
		w.await(w.deliverCalls(c1, c)...)
		release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypePublish && pc.to.owner.peer.Party > 4 })
		w.takeSilently(c)
		c1.step(func(p *process) { p.coordinator.Conclude(c.Client, []ident.Try{c.Try}, nil) })
		w.run(200 * ms)
		early := stored[&c.Call]
		release()
		w.run(time.Second)
		w.require(!early && stored[&c.Call], "called stored before the others had it: %v; afterwards: %v", early, stored[&c.Call])
	})
}

// Its caller may bring no try, and so keep nothing. A busy coordinator holds other news back for a few batches.
func TestARebuiltSignatureLeavesForThePartiesFirst(t *testing.T) {
	for name, ask := range map[string]func(request) request{"a repeat": func(r request) request { return r }, "a cancel": cancelOf} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				taken := w.mustOffer(c1, w.fresh(c1), 1)
				w.takeSilently(taken)
				w.kill(c1)
				news := tap[*wire.Publish](w)
				var again *call
				for i := 0; !w.failed() && (again == nil || !again.answered); i++ {
					if i == 3000 {
						again = w.submit(c2, ask(taken.request))[0]
					}
					if i%10 == 0 {
						w.submit(c2, w.fresh(c2))
					}
					w.run(ms / 10)
				}
				told := slices.ContainsFunc(*news, func(p sighting[*wire.Publish]) bool {
					return slices.ContainsFunc(p.m.Outcomes, func(o wire.Outcome) bool { return o.Signature == taken.Signature })
				})
				w.require(again.signed() && told, "it got %v, and the parties had been told: %v", again.Refusal, told)
			})
		})
	}
}

// In a calm the parties are asked about few of the signatures, and none is handed over.
func TestStoredSignaturesAreConfirmedInBulk(t *testing.T) {
	scenario(t, func(w *world) {
		w.size(64, 8)
		s, _, c1, c2 := w.openSDK()
		inquiries, published := tap[*wire.Inquiry](w), tap[*wire.Publish](w)
		const calls = 1000
		for range calls / 2 {
			s.sign(w.fresh(c1), time.Second)
			s.sign(w.fresh(c1), time.Second)
			w.run(ms)
		}
		w.awaitErrands(s.errands...)
		w.run(5 * time.Second)
		questions := 0
		for _, in := range *inquiries {
			questions += len(in.m.Questions)
		}
		handedOver := slices.ContainsFunc(*published, func(p sighting[*wire.Publish]) bool { return p.from == c2 })
		w.require(!handedOver && len(*inquiries) < calls/20 && questions < calls/2,
			"handed over: %v; %d questions in %d messages", handedOver, questions, len(*inquiries))
		s.Close(w.now)
		w.require(s.Settled(), "the SDK still keeps an answer")
	})
}

// The publication of a batch is lost, and one of its signatures reaches
// the parties another way. Only the caller then has the others.
func TestASignatureThatCameAnotherWayDoesNotSpeakForItsBatch(t *testing.T) {
	for name, bring := range map[string]func(w *world, c2 *process, sample *call){
		"a takeover":  func(w *world, c2 *process, sample *call) { w.mustSign(c2, sample.request) },
		"a cancel":    func(w *world, c2 *process, sample *call) { w.mustSign(c2, cancelOf(sample.request)) },
		"a hand-over": func(w *world, c2 *process, sample *call) { w.await(w.handOver(c2, sample)) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				stored := keeper{}
				calls := []*call{w.newCall(c1, w.fresh(c1)), w.newCall(c1, w.fresh(c1))}
				w.filter = func(pc parcel) bool { return pc.kind != wire.TypePublish || pc.from() != c1 }
				for i, c := range calls {
					c.Try, c.Keeper = ident.Try{Call: uint64(i + 1), Number: 1}, stored
				}
				w.await(w.deliverCalls(c1, calls...)...)
				for _, c := range calls {
					w.takeSilently(c)
				}
				c1.step(func(p *process) {
					p.coordinator.Conclude(calls[0].Client, []ident.Try{calls[0].Try, calls[1].Try}, nil)
				})
				w.run(100 * ms)
				bring(w, c2, calls[0])
				w.run(2 * time.Second)
				w.mustSign(c2, lookupOf(calls[0].request))
				w.require(!stored[&calls[1].Call], "a signature that no party has was called stored")
			})
		})
	}
}

// The flush comes in the midst of a load, at a moment when results are being held back.
func TestAFlushUnderLoadSendsWhatWasHeldBack(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		w.size(64, 8)
		c1, _ := w.open()
		published := tap[*wire.Publish](w)
		var calls []*call
		owed := func() (copies int) {
			for _, c := range calls {
				if c.answered && c.signed() {
					copies += w.cluster.Parties
				}
			}
			for _, s := range *published {
				copies -= len(s.m.Outcomes)
				for _, sums := range s.m.Sums {
					copies -= len(sums.Sums)
				}
			}
			return copies
		}
		for i := 0; i < 1000 && (i < 200 || owed() <= 0); i++ {
			calls = append(calls, w.submit(c1, w.fresh(c1), w.fresh(c1))...)
			w.run(ms)
		}
		w.require(owed() > 0, "no result was ever held back")
		c1.step(func(p *process) { p.coordinator.Flush() })
		w.run(0)
		w.require(owed() == 0, "%d copies were not sent", owed())
	})
}
