package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// In each scenario here the only parties that have a signature are away for a moment, and its stamp has closed (rule 31).

// keptByTwo is a request whose signature only parties 6 and 7 have. All seven are up.
func (w *world) keptByTwo(via *process) request {
	r := w.signedByFour(via, set(4, 5, 6, 7))
	w.heal(0)
	w.heal(w.cluster.Everyone())
	w.replace(4, w.snapshots[4][0])
	w.replace(5, w.snapshots[5][0])
	w.run(3 * time.Second)
	return r
}

func (w *world) mustRefuseEveryCall(via *process, r request, code service.Code) {
	for _, asked := range []request{r, cancelOf(r), lookupOf(r), matchOf(r)} {
		w.mustRefuse(via, asked, code)
	}
}

func TestHoldersThatWereKilledAreAwaitedButNotForEver(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.keptByTwo(c1)
		w.heal(set(1, 2, 3, 4, 5))
		w.settle()
		w.mustRefuseEveryCall(c1, r, service.Retry)
		w.run(25 * time.Second)
		w.mustRefuse(c1, r, service.Retry)
		w.run(5 * time.Second)
		w.mustRefuseEveryCall(c1, r, service.OutcomeUnknown)
		w.heal(w.cluster.Everyone())
		w.run(3 * time.Second)
		w.mustSign(c1, r)
	})
}

func TestHoldersAreAwaitedAfreshOnceFourPartiesAreBack(t *testing.T) {
	for name, outage := range map[string]func(w *world, via *process){
		"the coordinator is cut off": func(w *world, via *process) { w.sever(via, 1, 2, 3, 4, 5, 6, 7) },
		"it is left with two":        func(w *world, via *process) { w.sever(via, 3, 4, 5, 6, 7) },
		"every party is down":        func(w *world, _ *process) { w.heal(0) },
	} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, _ *process) {
				r := w.keptByTwo(c1)
				outage(w, c1)
				w.run(40 * time.Second)
				w.heal(set(1, 2, 3, 4, 5))
				w.run(5 * time.Second)
				w.mustRefuseEveryCall(c1, r, service.Retry)
				w.run(30 * time.Second)
				w.mustRefuseEveryCall(c1, r, service.OutcomeUnknown)
			})
		})
	}
}

func TestAWaitThatAnotherIDUsedUpLongAgoIsForgotten(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r := w.keptByTwo(c1)
		failReads := func(parties ident.PartySet) { w.rewrite(parties, finding(wire.Finding{Verdict: wire.Unread})) }
		failReads(set(6, 7))
		other := r
		other.id.Name += " and another"
		for since := w.now; !w.ask(c1, other).final() && !w.failed(); w.run(time.Second) {
			w.require(w.now-since < time.Minute, "the other ID has no final answer")
		}
		for range 3 { // while the reads go on failing, no ID waits again
			w.run(20 * time.Second)
			other.id.Name += "+"
			w.mustRefuse(c1, other, service.OutcomeUnknown)
		}
		w.filter = nil
		w.run(40 * time.Second)
		failReads(set(6, 7))
		w.mustRefuse(c1, r, service.Retry)
		w.filter = nil
		w.mustSign(c1, r)
	})
}
