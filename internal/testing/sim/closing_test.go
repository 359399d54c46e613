package sim

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/known"
)

// Each scenario here is about a name that is closed, since its doubt would last as long as its stamp (rule 14).

func TestEveryIDOfACrashedCoordinatorEndsWithinTwoSeconds(t *testing.T) {
	left := map[string]func(*world, *process, request){
		"with one member stalled": func(w *world, via *process, r request) { w.stallOneMember(via, r) },
		"with its lane declared, of which one restarts": func(w *world, via *process, r request) {
			w.awayFor(set(5, 6, 7), func() { w.halt(via, r) })
			w.restart(w.first(1))
			w.settle()
		},
	}
	for name, stage := range stages {
		left[name] = stage
	}
	for name, stage := range left {
		for _, op := range []service.Op{service.Sign, service.Cancel} {
			t.Run(fmt.Sprint(name, ", op ", op), func(t *testing.T) {
				warm(t, func(w *world, c1, c2 *process) {
					r := w.fresh(c1)
					stage(w, c1, r)
					w.kill(c1)
					w.filter, r.op = nil, op
					w.finalAnswers([]request{r}, 2*time.Second)
					w.mustSign(c2, w.fresh(c2))
				})
			})
		}
	}
}

// The paused coordinator has all four shares, and the members' votes may be on their way.
func TestANameThatWasClosedTakesNoLateSignature(t *testing.T) {
	for name, late := range map[string]wire.Type{"shares": wire.TypeShares, "a proposal": wire.TypePropose} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				r := w.fresh(c1)
				release := w.hold(func(pc parcel) bool { return pc.kind == late })
				w.shortly(late, c1.pause)
				first := w.submit(c1, r)[0]
				w.run(1200 * ms)
				w.mustRefuse(c2, cancelOf(r), service.OutcomeUnknown)
				release()
				c1.resume()
				w.await(first)
				w.settle()
				w.mustRefuseEveryCall(c1, r, service.OutcomeUnknown)
				w.mustRefuse(c1, changed(r), service.OutcomeUnknown)
				w.run(3 * time.Second)
				other := w.fresh(c1)
				w.require(other.id.Stamp == r.id.Stamp, "the whole stamp passes for closed")
				w.mustSign(c1, other)
			})
		})
	}
}

func TestNoNameIsClosedWhileAPartyIsUnheard(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r, member := w.inDoubt(c1)
		w.restart(w.first(7))
		member.pause()
		w.settle()
		for range 3 {
			w.mustDoubt(c2, r, set(member.peer.Party))
		}
		member.resume()
		w.settle()
		w.mustSign(c2, r)
	})
}

// One member never gets its receipts, and the cancel comes before the hedge. No process has ended.
func TestACancelThatOvertakesARunningCoordinatorEnds(t *testing.T) {
	var miss error
	result := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		r := w.fresh(c1)
		w.stallOneMember(c1, r)
		w.ask(c2, cancelOf(r))
		c1.resume()
		w.run(3 * time.Second)
		if c := w.ask(c2, cancelOf(r)); c.inDoubt() {
			miss = c.Refusal
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	known.Bug(t, "cancel-overtakes-a-signer", miss)
}
