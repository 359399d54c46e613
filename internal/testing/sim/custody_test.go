package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// keeper notes which calls a coordinator has called stored.
type keeper map[*service.Call]bool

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
		w.filter = func(pc parcel) bool { return !informs(pc) || pc.to.owner.peer.Party != 1 }
		for p := range set(5, 6, 7).All() {
			w.first(p).lag = 30 * ms // so that the first four are the best lane
		}
		w.run(3 * time.Second)
		for _, c := range calls {
			c.Keeper = stored
		}
		spends := tap[*wire.Spend](w)
		w.await(w.deliverCalls(c1, calls...)...)
		w.require(len(*spends) == 4, "the two did not share a batch: %v", *spends)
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
		c.Keeper = stored
		release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypePublish && pc.to.owner.peer.Party > 4 })
		w.await(w.deliverCalls(c1, c)...)
		w.run(200 * ms)
		early := stored[&c.Call]
		release()
		w.run(time.Second)
		w.require(!early && stored[&c.Call], "called stored before the others had it: %v; afterwards: %v", early, stored[&c.Call])
	})
}

// A busy coordinator holds other news back for a few batches.
func TestAnAdoptedSignatureLeavesForThePartiesFirst(t *testing.T) {
	for name, ask := range map[string]func(request) request{"a repeat": func(r request) request { return r }, "a cancel": cancelOf} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				taken := w.haltAfterVote(c1, w.fresh(c1))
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
					return !p.m.Proposed && slices.ContainsFunc(p.m.Outcomes, func(o wire.Outcome) bool { return o.Signature == again.Signature })
				})
				w.require(again.signed() && told, "it got %v, and the parties had been told: %v", again.Refusal, told)
			})
		})
	}
}

// The members of a batch hear nothing of its vote, and one of its signatures reaches the parties another way.
func TestASignatureThatCameAnotherWayDoesNotSpeakForItsBatch(t *testing.T) {
	for name, ask := range map[string]func(request) request{"a repeat": func(r request) request { return r }, "a cancel": cancelOf} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				w.filter = func(pc parcel) bool { return !informs(pc) || pc.from() == c2 }
				calls := w.submit(c1, w.fresh(c1), w.fresh(c1))
				w.run(100 * ms)
				w.mustSign(c2, ask(calls[0].request))
				w.await(calls...)
				w.require(calls[0].signed() && !calls[1].signed(), "the batch got %v and %v", calls[0].Refusal, calls[1].Refusal)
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
		published, proposed := tap[*wire.Publish](w), tap[*wire.Propose](w)
		var calls []*call
		owed := func() (copies int) {
			for _, c := range calls {
				if c.answered && c.signed() {
					copies += w.cluster.Parties
				}
			}
			for _, s := range *published {
				copies -= len(s.m.Outcomes)
			}
			for _, s := range *proposed {
				copies -= len(s.m.Sums)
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
