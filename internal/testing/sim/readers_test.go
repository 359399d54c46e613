package sim

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// oldIDs runs a script on a signature that only the disks have. It runs it again for a client whose last calls were all for that.
func oldIDs(t *testing.T, script func(w *world, via *process, r request, signature [64]byte, habit bool)) {
	for name, habit := range map[string]bool{"now and then": false, "in a row": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				w.stallCopying()
				c1, _ := w.open()
				r := w.fresh(c1)
				signature := w.mustSign(c1, r)
				w.settle()
				w.crashAll(w.cluster.Everyone())
				for i := 0; i < 2 || habit && i < 20; i++ {
					w.mustSign(c1, r)
				}
				w.settle()
				script(w, c1, r, signature, habit)
			})
		})
	}
}

func TestFewPartiesReadAnOldSignature(t *testing.T) {
	oldIDs(t, func(w *world, via *process, r request, signature [64]byte, habit bool) {
		replies := tap[*wire.Findings](w)
		for i, asked := range []request{r, matchOf(r), lookupOf(r)} {
			*replies = nil
			w.require(w.mustSign(via, asked) == signature, "call %d got another signature", i)
			w.settle()
			var readers ident.PartySet
			for _, s := range *replies {
				if s.m.Findings[0].Verdict != wire.Spared {
					readers = readers.With(s.from.peer.Party)
				}
			}
			w.require(readers.Len() == []int{2, 2, 4}[i], "for call %d, parties %v read", i, readers)
			w.require(len(*replies) == map[bool]int{false: 7, true: 4}[habit], "call %d had %d replies", i, len(*replies))
		}
	})
}

// Those that fail are chosen as the questions go out, so that they are always readers.
func TestReadersThatFailOrLieCostOnlyTime(t *testing.T) {
	for name, lie := range map[string]func(*wire.Finding){
		"silent":   func(f *wire.Finding) { f.Index = wire.MaxQuestions },
		"empty":    func(f *wire.Finding) { *f = wire.Finding{Verdict: wire.Closed} },
		"vacant":   func(f *wire.Finding) { *f = wire.Finding{Verdict: wire.Vacant} },
		"conflict": func(f *wire.Finding) { *f = wire.Finding{Verdict: wire.Conflict} },
		"spared":   func(f *wire.Finding) { *f = wire.Finding{Verdict: wire.Spared} },
		"invalid":  func(f *wire.Finding) { f.Result.Signature[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			oldIDs(t, func(w *world, via *process, r request, signature [64]byte, _ bool) {
				var liars ident.PartySet
				w.spies = append(w.spies, func(_ *process, to ident.Peer, message wire.Message) {
					if m, ok := message.(*wire.Inquiry); !ok || m.Questions[0].Spare || liars.Len() == 2 {
						return
					}
					liars = liars.With(to.Party)
					w.rewrite(liars, func(message wire.Message) {
						if m, ok := message.(*wire.Findings); ok && m.Findings[0].Result != nil {
							lie(&m.Findings[0])
						}
					})
				})
				for i, asked := range []request{matchOf(r), r, lookupOf(r)} {
					began := w.now
					w.require(w.mustSign(via, asked) == signature, "call %d got another signature", i)
					w.require(w.now-began < timing.Promise, "call %d took %v", i, w.now-began)
					w.run(timing.Calm)
				}
			})
		})
	}
}

func TestReadersAloneCannotLetAClientHaveAnOldSignature(t *testing.T) {
	oldIDs(t, func(w *world, via *process, r request, _ [64]byte, _ bool) {
		w.referee.Threat.Denying = true
		w.rewrite(set(4, 5, 6, 7), finding(wire.Finding{Verdict: wire.Denied}))
		w.referee.Threat.Broken = 0
		w.mustRefuse(via, r, service.Denied)
		w.mustRefuse(via, matchOf(r), service.Denied)
	})
}
