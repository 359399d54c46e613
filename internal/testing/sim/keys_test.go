package sim

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/hostile"
	"keelway.example/oncesig/internal/trust/policy"
)

// A clone with a share that the attacker knows would give away the real one.
func TestAWipedPartyIsOfferedForgedTranscripts(t *testing.T) {
	scenario(t, func(w *world) {
		w.attackers.liars, w.attackers.lies = set(2, 3, 4), hostile.LiarConfig{}
		w.open()
		forged := 0
		w.filter = func(pc parcel) bool {
			m, _ := wire.Decode(append([]byte(nil), pc.encoded...))
			fetched, ok := m.(*wire.Fetched)
			if !ok || len(fetched.Records) == 0 {
				return true
			}
			forged++
			text := fetched.Records[0].Transcript
			text[len(text)-1-w.rand.IntN(len(text)/2)] ^= 1
			w.after(ms, parcel{pc.to, pc.kind, wire.Append(nil, fetched)}.deliver)
			return false
		}
		wiped := w.replace(1, w.newDisk(nil, 0))
		w.settle()
		w.require(forged > 0 && wiped.party.Status().Keys == 0, "it took %d keys from %d forgeries", wiped.party.Status().Keys, forged)
		w.reform(w.attackers.liars)
		w.heal(set(1, 5, 6, 7))
		w.demandProgress(recovery)
	})
}

// The absent could be dealt garbage, and nobody would know until they were needed.
func TestNoKeyIsMadeWithFourPresent(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		w.create(c1, "third")
		w.settle()
		w.require(len(w.confirmed) == 2, "a key was confirmed")
		w.heal(w.cluster.Everyone())
		w.settle()
		w.create(c1, "third")
		w.settle()
		w.reached(KeyMade)
		w.heal(set(4, 5, 6, 7))
		w.demandProgress(recovery)
	})
}

func TestABadDealingConfirmsNothing(t *testing.T) {
	scenario(t, func(w *world) {
		w.attackers.liars, w.attackers.lies = set(3), hostile.LiarConfig{Lies: hostile.BadDealings, Rate: 1}
		c1, _ := w.open()
		for range 6 {
			w.create(c1, "third")
			w.run(200 * ms)
		}
		w.require(w.first(3).liar.Told >= 6 && len(w.confirmed) == 2, "%d lies gave %d keys", w.first(3).liar.Told, len(w.confirmed))
	})
}

func TestOneDiskBringsBackEveryKey(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		for p := range w.cluster.Everyone().Without(7).All() {
			w.replace(p, w.newDisk(nil, 0))
		}
		w.settle()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		w.mustCarry(2, w.coordinators()...)
	})
}

func TestEachLieIsSurvived(t *testing.T) {
	for lie := hostile.Lies(1); lie < hostile.BadDealings; lie <<= 1 {
		t.Run(lie.String(), func(t *testing.T) {
			scenario(t, func(w *world) {
				w.attackers.liars, w.attackers.lies = set(1, 2, 3), hostile.LiarConfig{Lies: lie, Rate: 1}
				w.boot(2)
				w.run(300 * ms)
				r := w.fresh(w.coordinators()[0])
				for _, via := range w.coordinators() {
					w.ask(via, r)
				}
				w.demandProgress(amongLiars)
				w.require(w.first(1).liar.Told+w.first(2).liar.Told+w.first(3).liar.Told > 0, "nobody lied")
			})
		})
	}
}

func TestEachTrickLeavesOthersServed(t *testing.T) {
	for trick := hostile.Tricks(1); trick < hostile.AllTricks; trick <<= 1 {
		t.Run(trick.String(), func(t *testing.T) {
			scenario(t, func(w *world) {
				w.attackers.cheat, w.attackers.tricks = 1, hostile.CoordinatorConfig{Tricks: trick, Rate: 1}
				w.overhear()
				c1, c2 := w.open()
				signed := w.load(4, c1, c2)
				w.require(c1.cheat.Played > 0 && signed[1] == 8, "after %d tricks, %d of 8 were signed", c1.cheat.Played, signed[1])
			})
		})
	}
}

func TestAnOldPolicyMakesNoKey(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		amended := *w.fixture
		amended.Policies = slices.Clone(amended.Policies)
		if err := amended.Amend(1, func(r *policy.Rules) { r.Clients[0].Create = nil }); err != nil {
			t.Fatal(err)
		}
		w.first(1).step(func(p *process) { p.party.SetPolicy(amended.Policies[0]) })
		w.settle()
		w.eaten = 1 << wire.TypePolicyCopy
		w.replace(1, w.snapshots[1][0])
		w.settle()
		w.create(c1, "forbidden")
		w.run(recovery)
		w.require(len(w.labels) == 0, "a key was made for a client that party 1 no longer lets make any")
	})
}

func TestAKeyIsNotUnknownThoughEveryPartyInReachHasLostIt(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		var early [5]*disk
		for p := range set(1, 2, 3, 4).All() {
			early[p] = w.snapshot(p)
		}
		known := len(w.confirmed)
		w.create(c1, "late")
		w.require(w.runUntil(recovery, func() bool { return len(w.confirmed) > known }), "no key was made")
		late := func() request {
			r := w.fresh(c1)
			r.key = w.labels["late"]
			return r
		}
		keeper := w.first(5)
		for p := range set(5, 6, 7).All() {
			w.kill(w.first(p))
		}
		for p := range set(1, 2, 3, 4).All() {
			w.replace(p, early[p])
		}
		w.settle()
		w.mustRefuse(c1, late(), service.Retry)
		c1 = w.restart(c1) // so that nothing in reach has seen the key
		w.settle()
		w.mustRefuse(c1, late(), service.Retry)
		w.create(c1, "late") // confirm fails the run if the label gets another key
		w.settle()
		w.revive(keeper)
		w.settle()
		w.mustSign(c1, late())
		w.run(recovery)
		w.require(w.lostSince(w.now) == set(6, 7), "a party that is back would still excuse unknown_key")
	})
}

func TestAPartyLooksForLostTranscriptsBeforeItGivesItsStatus(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.settle()
		for _, p := range w.parties() {
			files, _ := p.disk.List("keys/transcripts")
			for _, file := range files {
				w.require(p.disk.Remove("keys/transcripts/"+file.Name) == nil, "%v cannot be removed", file)
			}
		}
		var told []status.Party
		c1.step(func(p *process) { p.coordinator.Status(func(s status.Cell) { told = s.Parties }) })
		w.runUntil(recovery, func() bool { return told != nil })
		w.require(len(told) == 7 && !slices.ContainsFunc(told, func(p status.Party) bool { return p.LostTranscripts == 0 }), "some party has missed none")
	})
}

// Such forks have heard from every peer since they started, so only the coordinator can tell.
func TestForksFromBeforeAKeyDoNotGetItCalledUnknown(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		originals := w.parties()
		var forks []*process
		for p := range w.cluster.Everyone().All() {
			forks = append(forks, w.fork(p, w.snapshot(p), 2))
		}
		for _, p := range append(w.coordinators(), originals...) {
			p.side = 1
		}
		w.settle()
		known := len(w.confirmed)
		w.create(c1, "late")
		w.require(w.runUntil(recovery, func() bool { return len(w.confirmed) > known }), "no key was made")
		r := w.fresh(c1)
		r.key = w.labels["late"]
		w.mustSign(c1, r)
		for _, p := range append(originals, forks[4:]...) {
			w.kill(p)
		}
		c1.side = 2
		w.run(recovery)
		for _, r.op = range []service.Op{service.Sign, service.Match, service.Cancel, service.Lookup} {
			c := w.ask(c1, r)
			w.require(c.inDoubt() && c.Refusal.Unheard == set(5, 6, 7), "a call of kind %d got %v", r.op, c.Refusal)
		}
	})
}
