package sim

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/testing/known"
)

// Every copy of party 1 gets the receipts for every batch, so all of them release.
// Only rule 8's digest keeps their shares the same.
func TestMemoryClonesReleaseTheSameBatches(t *testing.T) {
	scenario(t, func(w *world) {
		w.attackers.cloneable = set(1)
		c1, _ := w.open()
		for _, p := range []ident.Party{5, 6, 7} {
			w.kill(w.first(p))
		}
		w.settle()
		w.cloneMemory(w.first(1))
		w.cloneMemory(w.first(1))
		for range 16 {
			child := w.fresh(c1)
			child.path = "child"
			w.await(w.submit(c1, w.fresh(c1), child)...)
		}
		w.reached(ClonesSigned)
	})
}

// twoSignatures gives each side a copy of party 1, three other parties and a coordinator, and sends
// one request to both sides at once. It returns the fault if their answers differ.
func twoSignatures(t *testing.T, separate func(w *world, original, twin *process)) (fault error) {
	t.Helper()
	if testing.Short() {
		t.Skip("a scenario runs in one goroutine, and takes long under the race detector")
	}
	t.Parallel()
	if err := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
		w.attackers.cloneable = set(1)
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		r, original := w.fresh(c1), w.first(1)
		w.divide(set(1, 2, 3, 4))
		twin := w.cloneMemory(original)
		twin.side = 2
		separate(w, original, twin)
		w.settle()
		w.mustCarry(1, c1, c2)
		calls := append(w.submit(c1, r), w.submit(c2, r)...)
		w.await(calls...)
		w.require(calls[0].signed() || calls[1].signed(), "neither side signed: %v", calls[0].Refusal)
		if calls[0].signed() && calls[1].signed() && calls[0].Signature != calls[1].Signature {
			fault = errors.New("one ID got two signatures")
		}
	}).Err; err != nil {
		t.Fatal(err)
	}
	return fault
}

func TestACloneOnEachSideOfASplitGivesOneSignature(t *testing.T) {
	known.Bug(t, "clone-and-split-sign-twice", twoSignatures(t, func(*world, *process, *process) {}))
}

// The sides are 40 ms apart, and only the copies of party 1 are cut off from the far one.
func TestACloneGivesOneSignatureWhileTheOthersAreConnected(t *testing.T) {
	known.Bug(t, "clone-race-signs-twice", twoSignatures(t, func(w *world, original, twin *process) {
		sides := map[*process]int{}
		for _, p := range w.processes {
			sides[p] = p.side
		}
		w.unite()
		for p, side := range sides {
			if far := map[int]*process{1: twin, 2: original}[side]; far != nil {
				w.cuts = append(w.cuts, cut{p, far}, cut{far, p})
			}
		}
		w.filter = func(pc parcel) bool {
			if sides[pc.from()] == sides[pc.to.owner] {
				return true
			}
			w.after(20*ms, pc.deliver)
			return false
		}
	}))
}

// That is why the split has no fix. Each side must sign as it would if the other had lost power,
// since it hears just the same in both cases: nothing.
func TestEitherSideOfASplitMustSignAlone(t *testing.T) {
	for _, dead := range []ident.PartySet{set(2, 3, 4), set(5, 6, 7)} {
		t.Run(dead.String(), func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, _ := w.open()
				r := w.fresh(c1)
				for p := range dead.All() {
					w.cutPower(w.first(p))
				}
				w.settle()
				w.mustSign(c1, r)
			})
		})
	}
}

// One copy of a caller takes the first try's answer. The other has heard nothing, and tries again.
func TestACallerThatIsClonedInMidCallGetsOneSignature(t *testing.T) {
	known.Bug(t, "cloned-caller-signs-twice", faultIn(t, func(w *world, c1, c2 *process) error {
		w.referee.Threat.Dishonest = true // or the referee would end the run
		r := w.fresh(c1)
		// Their hosts have the two signed on lanes that share only party 4.
		w.sever(c1, 5, 6, 7)
		w.sever(c2, 1, 2, 3)
		w.settle()
		first, second := w.mustOffer(c1, r, 1), w.mustOffer(c2, r, 2)
		given := []*call{w.handOver(c1, first), w.handOver(c2, second)}
		if w.await(given...); given[0].signed() && given[1].signed() && given[0].Signature != given[1].Signature {
			return errors.New("the copies were given two signatures")
		}
		return nil
	}))
}
