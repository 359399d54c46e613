package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

var sdkSeeds = flag.Uint64("sdk-seeds", 40, "how many storms the SDK is put through")

func overSeeds(t *testing.T, seeds uint64, script func(*testing.T, *world)) {
	if testing.Short() {
		seeds = 1
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := play(seed, shape{4, 7, frost.FROST3}, Options{}, func(w *world) { script(t, w) }); r.Err != nil {
				t.Error(r.Err)
			}
		})
	}
}

// The referee holds all that the SDKs return, and all that others are told of the same IDs, to one signature.
func TestTheSDKTakesOneSignatureThroughAStorm(t *testing.T) {
	overSeeds(t, *sdkSeeds, func(_ *testing.T, w *world) {
		w.latency = pick(w, ms, 5*ms, 20*ms)
		w.size(4, 12)
		storm := &storm{world: w, faults: w.arm(pick(w, badLuck, badLuck, hostileHosts)), stretch: 1}
		w.boot(maxCoordinators)
		sdks := []*sdk{w.newSDK(1, 2, 3), w.newSDK(2, 3, 1)}
		for _, s := range sdks {
			s.silent, s.forge = w.chance(0.5), pick(w, 0, 0.05)
			s.delay = func(*process, bool) time.Duration {
				if w.chance(0.01) { // long enough to make calls move
					return w.upTo(300 * ms)
				}
				return w.upTo(w.latency)
			}
		}
		w.run(500 * ms)
		const length = 2 * time.Second
		for range 2 + w.rand.IntN(5) {
			w.after(w.upTo(length), storm.strike)
		}
		for end := w.now + length; w.now < end && !w.failed(); w.run(w.upTo(60 * ms)) {
			s := pick(w, sdks...)
			r, ok := s.newRequest()
			if !ok {
				continue
			}
			w.requests = append(w.requests, r)
			s.sign(r, pick(w, 2*time.Second, 2*time.Second, w.upTo(100*ms)))
			switch w.rand.IntN(6) {
			case 0:
				w.after(w.upTo(300*ms), func() { pick(w, sdks...).sign(r, 2*time.Second) })
			case 1:
				w.after(w.upTo(300*ms), func() { storm.retry(nil, 1, storm.vary(r)) })
			}
		}
		w.awaitErrands(slices.Concat(sdks[0].errands, sdks[1].errands)...)
		storm.over = true
		if w.failed() {
			return
		}
		w.recover()
		w.await(w.submit(pick(w, w.coordinators()...), w.requests...)...)
	})
}

// A caller at each site makes 100 calls a second, and a whole site's machines fail without a word.
func TestNoCallOfTheSDKIsLeftInDoubt(t *testing.T) {
	overSeeds(t, 10, func(t *testing.T, w *world) {
		w.withoutStubs()
		w.size(64, 8)
		w.filter = w.acrossSites
		w.boot(maxCoordinators)
		w.fill()
		sdks := []*sdk{w.newSDK(1, 2, 3), w.newSDK(2, 1, 3), w.newSDK(3, 2, 1)}
		for site, s := range sdks {
			s.silent, s.delay = true, func(via *process, _ bool) time.Duration { return roundTrips[site][via.site()] / 2 }
		}
		w.run(time.Second)
		w.after(1500*ms+w.upTo(100*ms), func() {
			for _, p := range w.all(func(p *process) bool { return p.site() == 0 }) {
				w.cutPower(p)
			}
		})
		var errands []*errand
		for end := w.now + 2500*ms; w.now < end && !w.failed(); w.run(w.upTo(7 * ms)) {
			s := pick(w, sdks...)
			r, ok := s.newRequest()
			w.require(ok, "an SDK has no stamp")
			errands = append(errands, s.sign(r, 2*time.Second))
		}
		w.awaitErrands(errands...)
		w.settle()
		late := 0
		var matches []request
		for _, e := range errands {
			w.require(e.signed() && e.ended-e.began < time.Second, "%q took %v: %v", e.request.id.Name, e.ended-e.began, e.err)
			if e.ended-e.began > 250*ms {
				late++
			}
			matches = append(matches, lookupOf(e.request))
		}
		// Ten seconds hold 3,000 calls.
		t.Logf("%d calls were late", late)
		w.require(late <= 30, "%d calls were late", late)
		found := w.submit(w.coordinators()[0], matches...)
		w.await(found...)
		for _, c := range found {
			w.require(c.signed(), "the signature of %q is not stored: %v", c.ID.Name, c.Refusal)
		}
	})
}

// openSDK returns an SDK that has just made a call through the first of two coordinators.
func (w *world) openSDK() (s *sdk, r request, c1, c2 *process) {
	c1, c2 = w.open()
	w.mustCarry(1, c1, c2)
	s = w.newSDK(1, 2)
	w.run(100 * ms)
	w.awaitErrands(s.sign(w.fresh(c1), time.Second))
	w.run(50 * ms)
	return s, w.fresh(c1), c1, c2
}

// The first try's answer is slow on its way, and arrives while the second is under way.
func TestTheSDKTakesTheFirstAnswerToCome(t *testing.T) {
	scenario(t, func(w *world) {
		s, r, c1, c2 := w.openSDK()
		back := map[*process]time.Duration{c1: 110 * ms, c2: 60 * ms}
		s.delay = func(via *process, outward bool) time.Duration {
			if outward {
				return ms
			}
			return back[via]
		}
		tries := 0
		s.sent = func(*caller.Try) { tries++ }
		e := s.sign(r, time.Second)
		w.awaitErrands(e)
		second := w.waiting[len(w.waiting)-1]
		w.await(second)
		w.require(e.signed() && e.answer.via == c1 && tries == 2, "it got %v from %v, with %d sendings", e.err, e.answer.via, tries)
		w.require(second.Signature == e.answer.Signature, "the second got another answer: %v", second.Refusal)
	})
}

func TestTheSDKTakesNothingThatItHasNotVerified(t *testing.T) {
	scenario(t, func(w *world) {
		s, r, _, _ := w.openSDK()
		s.forge = 1
		e := s.sign(r, 300*ms)
		w.awaitErrands(e)
		w.require(e.answer != nil && !e.signed(), "it returned %v", e.err)
	})
}

// The coordinator dies as the last share is released, and so does a member.
func TestTheSDKIsAnsweredThoughItsCoordinatorDiesWithASigner(t *testing.T) {
	scenario(t, func(w *world) {
		s, r, c1, c2 := w.openSDK()
		replies := tap[*wire.Shares](w)
		s.silent, s.delay = true, func(*process, bool) time.Duration { return 10 * ms }
		e := s.sign(r, time.Second)
		w.runUntil(time.Second, func() bool { return len(*replies) == w.cluster.Threshold })
		w.cutPower(c1)
		w.kill((*replies)[0].from)
		w.awaitErrands(e)
		w.require(e.signed() && e.ended-e.began < promise, "it got %v after %v", e.err, e.ended-e.began)
		w.require(w.mustSign(c2, r) == e.answer.Signature, "another signature was stored")
	})
}

func TestACallThatTheSDKGaveUpCanBeCancelled(t *testing.T) {
	scenario(t, func(w *world) {
		s, r, c1, c2 := w.openSDK()
		s.delay = func(*process, bool) time.Duration { return 40 * ms }
		e := s.sign(r, 5*ms)
		w.mustRefuse(c2, cancelOf(r), service.NeverSigned)
		w.settle()
		w.require(!e.signed(), "the SDK returned a signature")
		w.mustRefuse(c1, r, service.Cancelled)
	})
}
