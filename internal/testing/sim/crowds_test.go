package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// crowd is more questions about one name than a seat holds for a coordinator.
const crowd = 40

func crowdOf(r request) []request { return slices.Repeat([]request{r}, crowd) }

// Three members have released their shares, and the fourth has no room to hold the cancel.
func TestACancelInACrowdLetsItsRequestFinish(t *testing.T) {
	for name, other := range map[string]func(request) request{"of lookups": lookupOf, "of cancels": cancelOf} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				r := w.fresh(c1)
				_, _, release := w.stallOneMember(c1, r)
				w.after(50*ms, func() { release(); c1.resume() })
				others := w.submit(c2, crowdOf(other(r))...)
				w.run(20 * ms)
				signature := w.mustSign(c2, cancelOf(r))
				w.require(w.mustSign(c2, r) == signature, "the request got another signature")
				w.await(others...)
				for _, c := range others {
					w.require(c.signed() || c.Op == service.Lookup && !c.final(), "one of the crowd got %v", c.Refusal)
				}
			})
		})
	}
}

// Each cancel leaves a little later than the last, so that some meet the copies in mid-signing.
func TestNoCancelThatRacesCopiesOfItsRequestEndsInDoubt(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		for i := range 16 {
			r := w.fresh(c1)
			copies := append(w.submit(c1, crowdOf(r)...), w.submit(c2, crowdOf(r)...)...)
			w.run(time.Duration(i) * w.latency / 10)
			cancel := w.ask(c2, cancelOf(r))
			if w.await(copies...); !cancel.signed() {
				w.mustHaveGot(cancel, service.NeverSigned)
			}
			w.run(100 * ms)
		}
	})
}

// A takeover would kill the attempt when three members have released, and a cancel would then leave it so.
func TestACrowdOfRepeatsTakesNothingOverEarly(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r, takeovers := w.fresh(c1), w.watchTakeovers()
		_, _, release := w.stallOneMember(c1, r)
		w.after(15*ms, func() { release(); c1.resume() })
		w.submit(c2, crowdOf(r)...)
		w.runUntil(10*ms, func() bool { return takeovers() > 0 })
		w.mustSign(c2, cancelOf(r))
		w.require(takeovers() == 0, "the name was taken over")
	})
}

// Each repeat sends its whole message to the one party that has the signature, for it to pass copies on.
func TestRepeatsOfASoleCopySendNoMoreAtOnceThanLookupsFetch(t *testing.T) {
	const lookupsFetch = 32 * ident.MaxMessage
	warm(t, func(w *world, c1, c2 *process) {
		r := w.fresh(c1)
		r.message = strings.Repeat("m", ident.MaxMessage)
		w.leaveSoleCopy(c1, r, 1)
		w.crashAll(w.cluster.Everyone())
		questions, sent := tap[*wire.Inquiry](w), 0
		repeats := w.submit(c2, slices.Repeat([]request{r}, 200)...)
		for !slices.ContainsFunc(repeats, (*call).signed) && sent <= lookupsFetch {
			w.require(w.now-repeats[0].madeAt < time.Second, "no repeat got the signature")
			w.run(ms)
			for _, seen := range *questions {
				for _, q := range seen.m.Questions {
					sent += len(q.Message)
				}
			}
			*questions = nil
		}
		w.require(sent <= lookupsFetch, "%d KiB of messages were sent before the first answer", sent>>10)
	})
}

// One member has released its share, and is away for the first cancel. The second hears it before the others.
// One liar among the four cancelled seats would look the same, so that share cannot be ignored.
func TestOneShareKeepsEveryCancelFromNeverSigned(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r, spends := w.fresh(c1), tap[*wire.Spend](w)
		w.filter = func(pc parcel) bool { return !isReceiptOf(pc, c1, *spends) || pc.to.owner.peer == (*spends)[0].to }
		w.shortly(wire.TypeSpend, c1.pause)
		w.submit(c1, r)
		w.run(20 * ms)
		w.kill(c1)
		member := (*spends)[0].to.Party
		w.sever(c2, member)
		w.run(5 * time.Second)
		w.mustDoubt(c2, cancelOf(r), set(member))
		w.cuts = nil
		w.run(3 * time.Second)
		w.mustDoubt(c2, matchOf(r), 0)
		w.after(5*ms, w.hold(func(pc parcel) bool { return pc.kind == wire.TypeFindings && pc.from().peer.Party != member }))
		w.mustRefuse(c2, cancelOf(r), service.OutcomeUnknown)
	})
}
