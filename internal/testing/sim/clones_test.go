package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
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
func twoSignatures(t *testing.T) (fault error) {
	t.Helper()
	if testing.Short() {
		t.Skip("a scenario runs in one goroutine, and takes long under the race detector")
	}
	t.Parallel()
	if err := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
		w.attackers.cloneable = set(1)
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		r := w.fresh(c1)
		w.divide(set(1, 2, 3, 4))
		w.cloneMemory(w.first(1)).side = 2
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
	known.Bug(t, "clone-and-split-sign-twice", twoSignatures(t))
}

// stretch clones some parties, and gives each coordinator a lane of its own with one copy of each. The sides
// are a round trip apart, and only the copies are cut off from the far one.
func (w *world) stretch(cloned ident.PartySet, trip time.Duration) (c1, c2 *process) {
	w.attackers.cloneable = cloned
	c1, c2 = w.open()
	w.mustCarry(1, c1, c2)
	w.divide(set(1, 2, 3, 4))
	for p := range cloned.All() {
		w.cloneMemory(w.first(p)).side = 2
	}
	sides := map[*process]int{}
	for _, p := range w.processes {
		sides[p] = p.side
	}
	w.unite()
	for _, p := range w.processes {
		for _, far := range w.all(func(o *process) bool { return cloned.Has(o.peer.Party) && sides[o] != sides[p] }) {
			w.cuts = append(w.cuts, cut{p, far}, cut{far, p})
		}
	}
	w.filter = func(pc parcel) bool {
		if sides[pc.from()] == sides[pc.to.owner] {
			return true
		}
		w.after(trip/2, pc.deliver)
		return false
	}
	w.settle()
	w.mustCarry(1, c1, c2)
	return c1, c2
}

// mustGiveOne requires that a request be signed at both coordinators, and that every call about it has been given that signature.
func (w *world) mustGiveOne(r request, vias ...*process) {
	w.settle()
	for _, via := range vias {
		signature := w.mustSign(via, r)
		for _, c := range w.given {
			w.require(c.ID != r.id || c.Signature == signature, "%q was given two signatures", r.id.Name)
		}
	}
}

func TestACloneGivesOneSignatureWhileTheOthersAreConnected(t *testing.T) {
	for _, cloned := range []ident.PartySet{set(1), set(1, 2, 3)} {
		for _, trip := range []time.Duration{40 * ms, 90 * ms} {
			t.Run(fmt.Sprint(cloned, trip), func(t *testing.T) {
				scenario(t, func(w *world) {
					c1, c2 := w.stretch(cloned, trip)
					sending := func(moved bool) uint32 { return map[bool]uint32{true: 2}[moved] }
					for kinds := range 4 {
						for _, lead := range []time.Duration{-trip, -trip / 4, 0, trip / 4, trip} {
							r := w.fresh(c1)
							w.after(trip, func() { w.resend(c1, r, sending(kinds&1 != 0)) })
							w.after(trip+lead, func() { w.resend(c2, r, sending(kinds&2 != 0)) })
							w.mustGiveOne(r, c1, c2)
						}
					}
				})
			})
		}
	}
}

// twinFor gives the second coordinator a clone of party 1, and the first the original. The parties hear both.
func (w *world) twinFor(c1, c2 *process) (original *process) {
	original = w.first(1)
	clone := w.cloneMemory(original)
	w.cuts = append(w.cuts, cut{c1, clone}, cut{clone, c1}, cut{c2, original}, cut{original, c2})
	return original
}

// The first coordinator's lane is far, so it declares five seats, and the votes of party 2 and a clone choose.
// The second is near four of those five, and too far from party 2 for the usual canvass.
func TestACloneGivesOneSignatureUnderABallotThatWasNarrowedForTime(t *testing.T) {
	scenario(t, func(w *world) {
		w.attackers.cloneable = set(1)
		c1, c2 := w.open()
		w.mustCarry(1, c1, c2)
		original := w.twinFor(c1, c2)
		near := func(p *process) bool { return p == c1 || p == original || p.peer.Party == 2 }
		w.filter = func(pc parcel) bool {
			if near(pc.from()) == near(pc.to.owner) {
				return true
			}
			w.after(75*ms, pc.deliver)
			return false
		}
		w.run(5 * time.Second)
		for lead := 60 * ms; lead < 260*ms; lead += 20 * ms {
			r := w.fresh(c1)
			w.submit(c1, r)
			w.after(lead, func() { w.resend(c2, r, 2) })
			w.mustGiveOne(r, c1, c2)
		}
		w.reached(Narrowed, DeclarationMet)
	})
}

// Four parties are up. The first coordinator's proposal reaches its copy of party 1 before a repeat reaches the rest.
func TestAClonesVoteAloneChoosesNothing(t *testing.T) {
	scenario(t, func(w *world) {
		w.attackers.cloneable = set(1)
		c1, c2 := w.open()
		w.lastFour()
		w.mustCarry(1, c1, c2)
		original := w.twinFor(c1, c2)
		w.settle()
		r := w.fresh(c1)
		release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypePropose && pc.from() == c1 && pc.to.owner != original })
		w.submit(c1, r)
		w.run(10 * ms)
		w.await(w.resend(c2, r, 2))
		release()
		w.mustGiveOne(r, c1, c2)
	})
}

// One side has chosen a signature, and nobody knows. The other is then asked, by a caller that may have moved there.
func TestACloneHidesNoVote(t *testing.T) {
	for name, again := range map[string]func(*world, *process, request){
		"a repeat":     func(w *world, via *process, r request) { w.submit(via, r) },
		"a moved call": func(w *world, via *process, r request) { w.resend(via, r, 2) },
		"a cancel":     func(w *world, via *process, r request) { w.submit(via, cancelOf(r)) },
	} {
		for _, wait := range []time.Duration{0, 1200 * ms} {
			t.Run(fmt.Sprint(name, wait), func(t *testing.T) {
				scenario(t, func(w *world) {
					c1, c2 := w.stretch(set(1), 40*ms)
					r := w.fresh(c1)
					w.loseResults()
					w.mustSign(c1, r)
					w.eaten = 0
					w.run(wait)
					again(w, c2, r)
					w.mustGiveOne(r, c1, c2)
				})
			})
		}
	}
}

// On a quiet host a coordinator soon suspects a late party. The one voter that is no clone is late by less than a silence.
func TestACloneHidesNoVoteBehindABriefDelay(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.stretch(set(1, 2, 3), 0)
		r := w.fresh(c1) // under a stamp in which the clones have seats
		w.run(25 * time.Second)
		for i := range time.Duration(100) { // so that the beats are brisk
			w.after(i*10*ms, func() { w.submit(c2, w.fresh(c2)) })
		}
		w.run(700 * ms)
		voter, overdue := w.first(4), false
		release := w.hold(func(pc parcel) bool {
			late := pc.from() == voter && pc.to.owner == c2 && (overdue || pc.kind == wire.TypeBeat)
			overdue = overdue || late
			return late || pc.kind == wire.TypePublish && pc.from() == c1
		})
		w.require(w.runUntil(promise, func() bool { return overdue }), "the voter sent no beat")
		w.after(timing.Silence-timing.Slack, release)
		w.mustSign(c1, r)
		w.run(timing.Heartbeat)
		w.await(w.resend(c2, r, 2))
		w.mustGiveOne(r, c1, c2)
	})
}

// The three that are not members say nothing, or that they have promised the highest ballot.
func TestNoCanvassStopsFourPartiesSigning(t *testing.T) {
	for _, lying := range []bool{false, true} {
		t.Run(fmt.Sprint("lying ", lying), func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				w.eaten = 1 << wire.TypeFindings
				asked := 0
				w.spies = append(w.spies, func(from *process, to ident.Peer, message wire.Message) {
					m, ok := message.(*wire.Inquiry)
					if ok {
						asked++
					}
					if ok && lying {
						lie := wire.Append(nil, &wire.Findings{Ticket: m.Ticket, Findings: []wire.Finding{{Verdict: wire.Held, Round: ident.LastRound}}})
						w.after(0, func() { from.step(func(p *process) { p.receive(to, lie) }) })
					}
				})
				w.mustSign(c2, w.fresh(c1))
				w.require(asked > 0, "nobody was canvassed")
			})
		})
	}
}

// That is why the split has no fix. Each side must sign as it would if the other had lost power,
// since it hears just the same in both cases: nothing.
func TestEitherSideOfASplitMustSignAlone(t *testing.T) {
	for _, dead := range []ident.PartySet{set(2, 3, 4), set(5, 6, 7)} {
		t.Run(dead.String(), func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				r, foreign := w.fresh(c1), w.fresh(c2)
				w.cutPower(c2)
				for p := range dead.All() {
					w.cutPower(w.first(p))
				}
				w.settle()
				w.mustSign(c1, r)
				w.mustSign(c1, foreign)
			})
		})
	}
}

// The first copy of a caller is given a signature that only parties out of the second copy's reach have stored.
func TestACallerThatIsClonedInMidCallGetsOneSignature(t *testing.T) {
	for _, failover := range []time.Duration{30 * ms, 150 * ms, 1500 * ms} {
		t.Run(fmt.Sprint(failover), func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				w.stallCopying()
				r := w.fresh(c1)
				// Their hosts have the two signed on lanes that share only party 4.
				w.sever(c1, 5, 6, 7)
				w.sever(c2, 1, 2, 3)
				w.run(failover)
				w.filter = func(pc parcel) bool { return !informs(pc) || pc.to.owner.peer.Party != 4 || pc.from() == c2 }
				w.mustSign(c1, r)
				w.await(w.resend(c2, r, 2))
				w.heal(w.cluster.Everyone())
				w.mustGiveOne(r, c1, c2)
			})
		})
	}
}
