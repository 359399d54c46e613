package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each scenario here is a way for a few parties' words, or their silence, to give
// a caller a final answer that is untrue.

// rewrite breaks some parties: every message that they send passes through change.
func (w *world) rewrite(parties ident.PartySet, change func(wire.Message)) {
	w.referee.Threat.Broken |= parties
	w.filter = func(pc parcel) bool {
		if parties.Has(pc.from().peer.Party) {
			m, _ := wire.Decode(append([]byte(nil), pc.encoded...))
			change(m)
			copied := parcel{pc.to, pc.kind, wire.Append(nil, m)}
			w.after(w.latency/4, copied.deliver) // sooner than any honest party's
			return false
		}
		return true
	}
}

// finding gives every question the same answer.
func finding(f wire.Finding) func(wire.Message) {
	return func(message wire.Message) {
		if m, ok := message.(*wire.Findings); ok {
			for i := range m.Findings {
				f.Index = m.Findings[i].Index
				m.Findings[i] = f
			}
		}
	}
}

// narrow is a request whose stamp seats parties 1 to 4 only. All seven are then up.
func (w *world) narrow(via *process) request {
	w.heal(set(1, 2, 3, 4))
	w.settle()
	w.restart(w.first(1))
	w.settle()
	r := w.fresh(via)
	w.heal(w.cluster.Everyone())
	w.settle()
	return r
}

func lookupOf(r request) request {
	r.op = service.Lookup
	return r
}

func matchOf(r request) request {
	r.op = service.Match
	return r
}

func TestThreePartiesCannotAnswerALookup(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		signed := w.fresh(c1)
		signature := w.mustSign(c1, signed)
		w.settle()
		own, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("pay the liars")
		w.rewrite(set(1, 2, 3), finding(wire.Finding{Verdict: wire.Settled, Result: &wire.Result{
			Key: ident.Key(own[ed25519.SeedSize:]), MessageHash: sha256.Sum256(message),
			Signature: frost.Signature(ed25519.Sign(own, message)), HasMessage: true, Message: message,
		}}))
		// By the ID alone, this looks just like one liar who hides a signature that three others hold.
		unsigned := w.fresh(c1)
		w.mustDoubt(c1, lookupOf(unsigned), 0)
		w.mustRefuse(c1, matchOf(unsigned), service.NotFound)
		w.require(w.mustSign(c1, lookupOf(signed)) == signature, "a lookup gave the liars' signature")
		for p := range set(4, 5, 6, 7).All() {
			w.restart(w.first(p))
		}
		w.run(5 * time.Second)
		w.mustRefuse(c1, lookupOf(unsigned), service.MessageNeeded)
	})
}

func TestALookupWaitsForASlowSeat(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.narrow(c1)
		w.after(200*ms, w.hold(func(pc parcel) bool { return pc.kind == wire.TypeFindings && pc.from().peer.Party == 4 }))
		w.mustRefuse(c1, lookupOf(r), service.NotFound)
	})
}

func TestALookupDoesNotCallAnOpenStampClosed(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.narrow(c1)
		w.sever(c1, 4)
		w.settle()
		w.mustRefuse(c1, lookupOf(r), service.Retry)
		w.cuts = nil
		w.settle()
		w.mustSign(c1, r)
	})
}

func TestALookupSaysHowToGetAResultThatItCannotGive(t *testing.T) {
	causes := map[string]func(w *world, via *process, r request){
		"it was never published": func(w *world, via *process, r request) {
			w.loseResults()
			w.mustSign(via, r)
			w.kill(via)
			w.eaten = 1 << wire.TypeOrphans
		},
		"its signers have lost it": func(w *world, via *process, r request) {
			replies := tap[*wire.Shares](w)
			w.mustSign(via, r)
			w.settle()
			for _, reply := range *replies {
				w.replace(reply.from.peer.Party, w.snapshots[reply.from.peer.Party][0])
			}
			w.settle()
		},
	}
	advice := map[string]service.Code{"it was never published": service.Retry, "its signers have lost it": service.MessageNeeded}
	for name, cause := range causes {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, c2 := w.open()
				r := w.fresh(c1)
				cause(w, c1, r)
				why := w.ask(c2, lookupOf(r)).Refusal
				w.require(why != nil && why.Code == advice[name] && strings.Contains(why.Message, "whole request"), "the lookup got %v", why)
				w.mustSign(c2, r)
			})
		})
	}
}

var finalVerdicts = []wire.Verdict{wire.Conflict, wire.Denied, wire.UnknownKey}

// They can call an unsigned ID a conflict, as the next scenario needs, and nothing else.
func TestThreePartiesCannotRefuseAClosedStampsResult(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		signed, unsent := w.fresh(c1), w.fresh(c1)
		w.mustSign(c1, signed)
		w.settle()
		w.heal(0)
		w.heal(w.cluster.Everyone())
		w.settle()
		for _, verdict := range finalVerdicts {
			w.rewrite(set(1, 2, 3), finding(wire.Finding{Verdict: verdict}))
			w.mustSign(c1, signed)
			if verdict == wire.Conflict {
				w.mustRefuse(c1, unsent, service.Conflict)
			} else {
				w.mustDoubt(c1, unsent, set(1, 2, 3))
			}
		}
	})
}

// With outcome_unknown, the caller would go on to have the changed message signed too.
func TestAChangedMessageConflictsWithTheLastCopyOfAResult(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, _ := w.open()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.settle()
		for p := range w.cluster.Everyone().Without(1).All() {
			w.replace(p, w.snapshots[p][0])
		}
		w.settle()
		w.mustSign(c1, r)
		r.message += " changed"
		w.mustRefuse(c1, r, service.Conflict)
	})
}

func TestOneOfFourCannotRefuseForGood(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		w.mustCarry(1, c1)
		for _, verdict := range finalVerdicts {
			w.rewrite(set(1), func(message wire.Message) {
				if m, ok := message.(*wire.Shares); ok {
					m.Verdicts, m.Shares, m.Keys = []wire.Verdict{verdict}, nil, nil
				}
			})
			w.mustRefuse(c1, w.fresh(c1), service.Retry)
		}
	})
}

func TestOnePartyCannotRefuseATakeoverForGood(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.mustCarry(1, c2)
		w.loseResults()
		for _, verdict := range finalVerdicts {
			w.filter = nil
			replies, r := tap[*wire.Shares](w), w.fresh(c1)
			w.mustSign(c1, r)
			w.rewrite(set((*replies)[0].from.peer.Party), finding(wire.Finding{Verdict: verdict}))
			w.mustSign(c2, r)
		}
	})
}
