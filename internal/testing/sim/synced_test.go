package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here is about rule 30: no signature is given until two parties have synced it.

// crashAll cuts the power of every party, so that nothing unsynced is left, and starts those that are given.
func (w *world) crashAll(back ident.PartySet) {
	for _, p := range w.parties() {
		p.disk.LoseUnsynced(nil)
		w.kill(p)
	}
	w.heal(back)
	w.settle()
}

// holders is the parties that would still have a signature after a power cut.
func (w *world) holders(via *process, r request) (holders ident.PartySet) {
	w.crashAll(w.cluster.Everyone())
	replies, eaten := tap[*wire.Findings](w), w.eaten
	w.eaten |= 1 << wire.TypeCopy // or asking would make more of them
	w.ask(via, r)
	w.settle()
	w.eaten = eaten
	for _, reply := range *replies {
		if slices.ContainsFunc(reply.m.Findings, func(f wire.Finding) bool { return f.Result != nil }) {
			holders = holders.With(reply.from.peer.Party)
		}
	}
	return holders
}

// One disk is quick and the others are not, and the power fails in the very step that gives the signature.
func TestTwoPartiesHaveSyncedWhatIsGiven(t *testing.T) {
	again := func(op service.Op) func(*world, request, *process, *process, func()) {
		return func(w *world, r request, c1, c2 *process, given func()) {
			w.shortly(wire.TypePropose, c1.pause)
			w.submit(c1, r)
			w.runUntil(time.Second, func() bool { return c1.paused })
			w.run(5 * ms)
			r.op = op
			w.submit(c2, r)[0].then = func(c *call) {
				w.require(c.signed(), "it was refused: %v", c.Refusal)
				given()
			}
		}
	}
	for name, get := range map[string]func(w *world, r request, c1, c2 *process, given func()){
		"a new request": func(w *world, r request, c1, _ *process, given func()) {
			w.submit(c1, r)[0].then = func(*call) { given() }
		},
		"the SDK": func(w *world, r request, _, _ *process, given func()) {
			s := w.newSDK(1, 2)
			s.returned = given
			s.sign(r, 2*time.Second)
		},
		"a repeat":            again(service.Sign),
		"a cancel":            again(service.Cancel),
		"a lookup":            again(service.Lookup),
		"a lookup by message": again(service.Match),
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				w.stallCopying() // or a second party would have it by the time that they are counted
				w.lastFour()
				w.mustCarry(1, c1, c2)
				for p := range set(2, 3, 4).All() {
					w.first(p).slowness[host.IO] = 100 * ms
				}
				r, given := w.fresh(c1), false
				get(w, r, c1, c2, func() {
					given = true
					for _, p := range w.parties() {
						p.pause()
					}
				})
				w.require(w.runUntil(recovery, func() bool { return given }), "no signature was given")
				holders := w.holders(c2, r)
				w.require(holders.Len() >= 2, "only %v had synced it", holders)
			})
		})
	}
}

func TestNoSignatureIsGivenWhileOnlyOnePartyCanStoreIt(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.lastFour()
		r := w.fresh(c1)
		w.shortly(wire.TypePropose, func() { w.hangDisks(1, 2, 3) })
		w.mustPutOff(c1, r)
		for _, op := range []service.Op{service.Sign, service.Match, service.Lookup, service.Cancel} {
			r.op = op
			w.mustPutOff(c2, r)
		}
	})
}

// One party stores the signature, and is then out of reach. The other seats have only their votes.
func TestASignatureThatOnePartyStoredIsNeverReplaced(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, _ := w.open()
		w.mustCarry(1, c1)
		replies, r := tap[*wire.Shares](w), w.fresh(c1)
		w.filter = func(pc parcel) bool {
			return pc.kind != wire.TypeCopy && (!informs(pc) || pc.to.owner == (*replies)[0].from)
		}
		w.mustPutOff(c1, r)
		w.filter = nil
		w.sever(c1, (*replies)[0].from.peer.Party)
		w.settle()
		w.mustSign(c1, r)
		w.cuts = nil
		w.sever(c1, slices.Collect((set(1, 2, 3, 4) &^ set((*replies)[0].from.peer.Party)).All())[:3]...)
		w.settle()
		w.mustSign(c1, r)
	})
}

// soleCopy has a request signed that only the given party hears of.
func (w *world) soleCopy(via *process, holder ident.Party) request {
	r := w.fresh(via)
	w.leaveSoleCopy(via, r, holder)
	return r
}

func (w *world) leaveSoleCopy(via *process, r request, holder ident.Party) {
	w.stallCopying()
	w.filter = func(pc parcel) bool {
		return pc.kind != wire.TypeCopy && (!informs(pc) || pc.to.owner.peer.Party == holder)
	}
	w.mustRefuse(via, r, service.Retry)
}

// wipe gives a party the disk that it had before anything was signed.
func (w *world) wipe(p ident.Party) {
	w.replace(p, w.snapshots[p][0])
	w.run(3 * time.Second)
}

func TestASoleCopyIsCopiedBeforeItIsGiven(t *testing.T) {
	for name, op := range map[string]service.Op{"a repeat": service.Sign, "a cancel": service.Cancel, "a lookup by message": service.Match} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, c2 *process) {
				r := w.soleCopy(c1, 1)
				w.crashAll(w.cluster.Everyone())
				asked := r
				asked.op = op
				signature := w.mustSign(c2, asked)
				w.require(w.holders(c2, r).Len() >= 2, "a signature was given that one party has")
				w.wipe(1)
				w.require(w.mustSign(c1, r) == signature, "the request got another signature")
				w.mustRefuse(c1, changed(r), service.Conflict)
				w.mustRefuse(c1, lookupOf(r), service.MessageNeeded)
			})
		})
	}
}

// The other signers have ended, and a lookup's tags store nothing in the seats that are left.
func TestALookupHasASoleCopyCopiedUnderAnOpenStamp(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.sever(c1, 5, 6, 7)
		w.settle()
		r := w.soleCopy(c1, 1)
		w.heal(set(1, 5, 6, 7))
		w.settle()
		signature := w.mustSign(c2, matchOf(r))
		w.wipe(1)
		w.require(w.mustSign(c2, matchOf(r)) == signature, "the lookup got another signature")
	})
}

// The stamp has four seats, and three of them pause before they store the signature, one after its vote.
func TestPausedSignersDoNotLeaveOneCopy(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.stallCopying()
		r := w.fresh(c1)
		w.lastFour()
		w.heal(w.cluster.Everyone())
		w.settle()
		w.when(wire.TypePropose, func(*process, ident.Peer) {
			w.first(3).pause()
			w.first(4).pause()
		})
		w.filter = func(pc parcel) bool {
			if pc.kind == wire.TypeVoted && pc.from().peer.Party == 2 {
				w.first(2).pause()
			}
			return pc.kind != wire.TypeVoted || pc.to.owner.peer.Party != 2
		}
		w.eaten = 1 << wire.TypeCopy
		w.mustPutOff(c1, r)
		w.mustPutOff(c1, r)
		w.eaten = 0
		given := w.insistOn(c1, r)
		w.require(given.signed(), "with four parties up, it got %v", given.Refusal)
		w.crashAll(w.cluster.Everyone())
		w.wipe(1)
		w.require(w.mustSign(c2, r) == given.Signature, "the request got another signature")
	})
}

// A copy is served for as long as a result is, and would otherwise be copied again whenever all but one had expired.
func TestACopyIsGivenThoughItIsTheLast(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		r := w.soleCopy(c1, 1)
		w.crashAll(w.cluster.Everyone())
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypeCopy || pc.to.owner.peer.Party == 2 }
		w.mustSign(c2, r)
		w.wipe(1)
		w.mustSign(c2, r)
	})
}

// A firewall resets the coordinator's links to both holders, as if their processes had ended.
func TestHoldersThatOnlyTheOtherPartiesReachAreAwaited(t *testing.T) {
	warm(t, func(w *world, c1, c2 *process) {
		w.stallCopying()
		w.filter = func(pc parcel) bool {
			return !informs(pc) || pc.to.owner.peer.Party <= 2
		}
		r := w.fresh(c1)
		signature := w.mustSign(c1, r)
		w.crashAll(w.cluster.Everyone())
		w.sever(c2, 1, 2)
		for _, e := range c2.ends {
			if w.blocked(c2, e.far.owner) {
				w.reset(e)
			}
		}
		w.settle()
		w.mustRefuse(c2, r, service.Retry)
		w.heal(w.cluster.Everyone())
		w.settle()
		w.require(w.mustSign(c2, r) == signature, "the request got another signature")
	})
}

// Party 5 shares a site with the coordinator and party 4, and is in no lane that works.
func TestANearPartyHearsOfSignaturesAsSoonAsTheMembers(t *testing.T) {
	scenario(t, func(w *world) {
		w.size(256, 8)
		w.filter = w.acrossSites
		_, c2 := w.open()
		w.sever(w.first(5), 1, 2, 3, 6, 7)
		w.run(2 * time.Second)
		load := func() {
			for range 200 {
				w.submit(c2, w.fresh(c2))
				w.run(2 * ms)
			}
		}
		load()
		published, proposed := tap[*wire.Publish](w), tap[*wire.Propose](w)
		load()
		var to [ident.MaxParties + 1]int
		for _, p := range *published {
			to[p.to.Party]++
		}
		for _, p := range *proposed {
			to[p.to.Party]++
		}
		w.require(to[4] > 10 && to[5] >= to[4] && to[7] < to[4]/2, "the parties were sent %v publications", to[1:8])
	})
}
