package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// drill is a calm cluster and one request, for the tests of rules that take whole
// parties or a coordinator. The referee judges it as it does any run.
type drill struct {
	*world
	first, second *process // coordinators
	job           request
}

func runDrill(t *testing.T, script func(d *drill)) {
	t.Helper()
	result := play(1, shape{4, 7, frost.FROST3}, Options{}, func(w *world) {
		w.boot(2)
		w.run(time.Second)
		d := &drill{world: w, first: w.coordinators()[0], second: w.coordinators()[1]}
		d.job, _ = w.newRequest(d.first, w.keys[0])
		script(d)
	})
	if result.Err != nil {
		t.Error(result.Err)
	}
}

func (d *drill) sign(via *process) *call {
	c := d.submit(via, d.job)[0]
	d.runUntil(2*time.Second, func() bool { return c.answered })
	return c
}

// meddle lets change see every message of one type, alter its fixed-size fields,
// and lose it by returning false.
func meddle[M wire.Message](d *drill, change func(pc parcel, m M) bool) {
	earlier := d.filter
	d.filter = func(pc parcel) bool {
		decoded, _ := wire.Decode(slices.Clone(pc.encoded)) // it was just encoded
		if m, ok := decoded.(M); ok {
			if !change(pc, m) {
				return false
			}
			copy(pc.encoded, wire.Append(nil, m))
		}
		return earlier == nil || earlier(pc)
	}
}

// signUnpublished has the first coordinator return a signature that no seat hears
// of, and returns its signers.
func (d *drill) signUnpublished(t *testing.T) (signers ident.PartySet) {
	t.Helper()
	d.loseResults()
	meddle(d, func(pc parcel, _ *wire.Shares) bool {
		signers = signers.With(pc.from().peer.Party)
		return true
	})
	if !d.sign(d.first).signed() || signers.Len() != d.t {
		t.Fatalf("parties %v did not sign at once", signers)
	}
	return signers
}

func TestRuleAWrongShareIsGoneRound(t *testing.T) {
	runDrill(t, func(d *drill) {
		broken := &d.referee.Threat.Broken
		meddle(d, func(pc parcel, m *wire.Shares) bool {
			if p := pc.from().peer.Party; *broken == 0 || broken.Has(p) {
				*broken = broken.With(p)
				m.Shares[0][0]++
			}
			return true
		})
		if c := d.sign(d.first); !c.signed() {
			t.Error(c.Refusal)
		}
	})
}

// The referee fails a run in which one ID yields two signatures.
func TestRuleALaterBallotAdoptsWhatWasChosen(t *testing.T) {
	runDrill(t, func(d *drill) {
		d.signUnpublished(t)
		for _, via := range []*process{d.first, d.second} {
			if c := d.sign(via); !c.signed() {
				t.Error(c.Refusal)
			}
		}
	})
}

func TestRuleWhatSeatsHandBackIsVerified(t *testing.T) {
	for _, published := range []bool{true, false} {
		runDrill(t, func(d *drill) {
			if published {
				d.sign(d.first)
			} else {
				d.signUnpublished(t)
			}
			d.run(100 * ms)
			d.referee.Threat.Broken = d.cluster.Everyone()
			meddle(d, func(_ parcel, m *wire.Findings) bool {
				if f := &m.Findings[0]; f.Result != nil {
					f.Result.Signature[32]++
				} else if f.Past != nil {
					f.Past.Vote.Signature[32]++
				}
				return true
			})
			// Without a result there is a spend, whose replies have the true votes.
			if d.sign(d.second).signed() == published {
				t.Errorf("published = %t: a signature came of spoiled answers, or none of true ones", published)
			}
		})
	}
}

// A retry under the ballot of a call that was refused could pass for its hedge.
func TestRuleEachTakingUpHasItsOwnBallot(t *testing.T) {
	runDrill(t, func(d *drill) {
		var turns []uint64
		meddle(d, func(_ parcel, m *wire.Spend) bool {
			turns = append(turns, m.Items[0].Turn.Serial)
			return false
		})
		d.sign(d.first)
		d.run(time.Second)
		earlier := turns
		turns = nil
		d.sign(d.first)
		if len(earlier) == 0 || len(turns) == 0 || slices.Contains(earlier, turns[0]) {
			t.Errorf("the first call used %v, and the second %v", earlier, turns)
		}
	})
}

// The client's first request is stopped by an inquiry, so this one is its second.
func TestRuleASpendNeedsItsClientsApproval(t *testing.T) {
	runDrill(t, func(d *drill) {
		if c := d.sign(d.first); !c.signed() {
			t.Fatal(c.Refusal)
		}
		d.job, _ = d.newRequest(d.first, d.keys[0])
		d.job.forged = true
		if c := d.sign(d.first); c.Refusal == nil || c.Refusal.Code != service.Denied {
			t.Errorf("got %v", c.Refusal)
		}
	})
}

func TestRuleARequestNeedsItsClientsApproval(t *testing.T) {
	runDrill(t, func(d *drill) {
		d.job.forged = true
		if c := d.sign(d.first); c.Refusal == nil || c.Refusal.Code != service.Denied {
			t.Errorf("got %v", c.Refusal)
		}
	})
}

func TestRuleAPolicyHoldsEvenWhenItsHostPutsAnOldOneBack(t *testing.T) {
	runDrill(t, func(d *drill) {
		d.referee.Threat.Denying = true
		amended := *d.fixture
		amended.Policies = slices.Clone(amended.Policies)
		if err := amended.Amend(1, func(r *policy.Rules) { r.Disabled = []ident.Key{d.job.key} }); err != nil {
			t.Fatal(err)
		}
		d.runsOf(1)[0].step(func(p *process) { p.party.SetPolicy(amended.Policies[0]) })
		d.run(time.Second)
		for _, p := range d.parties()[4:] {
			d.kill(p)
		}
		if d.sign(d.first).signed() {
			t.Error("party 1 signed with a key that it has disabled")
		}
		meddle(d, func(parcel, *wire.PolicyCopy) bool { return false })
		d.replace(1, d.snapshots[1][0])
		d.run(5 * time.Second)
		if d.job, _ = d.newRequest(d.first, d.job.key); d.sign(d.first).signed() {
			t.Error("party 1 signed under its old policy")
		}
	})
}
