package sim

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// episodes counts a party's alarms of one kind about party 1.
func episodes(p *process, kind status.AlarmKind) (n int) {
	for _, a := range p.party.Status().Alarms {
		if a.Kind == kind && a.Party == 1 {
			n += a.Count
		}
	}
	return n
}

func TestAPolicyThatWasRelayedToARunningPartyRaisesNoAlarm(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		amended := *w.fixture
		amended.Policies = slices.Clone(amended.Policies)
		w.require(amended.Amend(1, func(*policy.Rules) {}) == nil, "the policy cannot be amended")
		twin := w.fork(1, w.snapshot(1), 0) // stands for its process in another cell, whose host has the new file
		twin.step(func(p *process) { p.party.SetPolicy(amended.Policies[0]) })
		w.run(3000 * ms)
		w.require(w.synced(w.first(2)).Policies[1].Version == amended.Policies[0].Version(), "the policy was not relayed")
		w.kill(twin)
		witness := w.restart(w.first(2))
		w.run(3000 * ms)
		w.require(episodes(witness, status.StalePolicy) == 0, "a party that started with the latest policy is accused")
		w.restart(w.first(1))
		w.run(3000 * ms)
		w.require(episodes(witness, status.StalePolicy) == 1, "one that started with an old policy is not")
	})
}

func TestPoliciesThatAHostInstallsInOrderBehindTheRelayRaiseNoAlarm(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		amended := *w.fixture
		amended.Policies = slices.Clone(amended.Policies)
		twin := w.fork(1, w.snapshot(1), 0)
		var installed []*policy.Signed
		for range 2 {
			w.require(amended.Amend(1, func(*policy.Rules) {}) == nil, "the policy cannot be amended")
			installed = append(installed, amended.Policies[0])
			twin.step(func(p *process) { p.party.SetPolicy(amended.Policies[0]) })
			w.run(3000 * ms)
		}
		w.kill(twin)
		w.first(1).step(func(p *process) { p.party.SetPolicy(installed[0]) })
		witness := w.restart(w.first(2))
		w.run(3000 * ms)
		w.require(episodes(w.first(1), status.StalePolicy) == 0, "the party accuses its host")
		w.require(episodes(witness, status.StalePolicy) == 0, "a peer that starts meanwhile accuses it")
	})
}

func TestAnOldDiskThatIsPutBackAfterAWipeIsARollback(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.lastFour()
		signsAndHasHad := func(signatures, alarms int) {
			w.run(3000 * ms)
			for range signatures {
				w.mustSign(c1, w.fresh(c1))
			}
			w.run(1000 * ms)
			got := episodes(w.first(2), status.RolledBack)
			w.require(got == alarms, "%d rollbacks are reported, of %d", got, alarms)
		}
		empty := w.snapshot(1).snapshot()
		signsAndHasHad(10, 0)
		old := w.snapshot(1).snapshot()
		w.replace(1, empty)
		signsAndHasHad(1, 1)
		w.replace(1, old)
		signsAndHasHad(0, 2)
		for range 2 {
			w.restart(w.first(1))
			signsAndHasHad(1, 2)
		}
	})
}

func TestAPeerThatNeverMetTheOldDiskReportsItsReturn(t *testing.T) {
	for name, c := range map[string]struct{ branch, late bool }{"after a wipe": {}, "after a restore": {branch: true}, "a minute after its start": {late: true}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, _ := w.open()
				w.lastFour()
				signs := func(signatures int) {
					w.run(3000 * ms)
					for range signatures {
						w.mustSign(c1, w.fresh(c1))
					}
					w.run(1000 * ms)
				}
				other := w.newDisk(nil, 0)
				if c.branch {
					other = w.snapshot(1).snapshot()
					w.restart(w.first(1))
				}
				signs(10)
				old := w.snapshot(1).snapshot()
				w.replace(1, other)
				signs(1)
				w.restart(w.first(2))
				signs(0)
				w.restart(w.first(1))
				signs(0)
				w.require(episodes(w.first(2), status.RolledBack) == 0, "a restart is reported")
				if w.replace(1, old); c.late {
					w.eaten = 1 << wire.TypeBeat
					w.run(presence.AbsenceGrace + 5000*ms)
					w.eaten = 0
				}
				signs(0)
				w.require(episodes(w.first(2), status.RolledBack) == 1, "the old disk is not reported")
			})
		})
	}
}
