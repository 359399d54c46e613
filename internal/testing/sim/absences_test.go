package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// In each scenario here the only parties that have a signature are away, and its stamp has closed (rule 31).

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

// mustDoubt requires an ID to be called in doubt at the first asking, for want of the parties' word.
func (w *world) mustDoubt(via *process, r request, unheard ident.PartySet) {
	c := w.ask(via, r)
	w.require(c.inDoubt() && c.Refusal.Code == service.Retry && c.Refusal.Unheard == unheard, "%q got %v, not doubt about %v", r.id.Name, c.Refusal, unheard)
}

func (w *world) mustDoubtEveryCall(via *process, r request, unheard ident.PartySet) {
	for _, asked := range []request{r, cancelOf(r), lookupOf(r), matchOf(r)} {
		w.mustDoubt(via, asked, unheard)
	}
}

// longAbsence is longer than any timer of a coordinator's.
const longAbsence = 70 * time.Second

func TestHoldersAreAwaitedHoweverLongTheyAreAway(t *testing.T) {
	for name, away := range map[string]func(w *world){
		"they are killed": func(w *world) { w.heal(set(1, 2, 3, 4, 5)) },
		"they are paused": func(w *world) {
			w.first(6).pause()
			w.first(7).pause()
		},
		"their reads fail": func(w *world) { w.rewrite(set(6, 7), finding(wire.Finding{Verdict: wire.Unread})) },
	} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, _ *process) {
				r := w.keptByTwo(c1)
				away(w)
				w.settle()
				for since := w.now; w.now-since < longAbsence && !w.failed(); w.run(4 * time.Second) {
					w.mustDoubtEveryCall(c1, r, set(6, 7))
				}
				w.heal(w.cluster.Everyone())
				w.run(3 * time.Second)
				w.mustSign(c1, r)
			})
		})
	}
}

func TestHoldersThatAreTheLastBackAfterAnOutageAreAwaited(t *testing.T) {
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
				during := w.ask(c1, r)
				w.require(!during.final() && !during.inDoubt(), "with too few parties for a new ID, it got %v", during.Refusal)
				w.heal(set(1, 2, 3, 4, 5))
				w.run(5 * time.Second)
				w.mustDoubtEveryCall(c1, r, set(6, 7))
				w.heal(w.cluster.Everyone())
				w.run(3 * time.Second)
				w.mustSign(c1, r)
			})
		})
	}
}
