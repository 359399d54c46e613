package sim

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

// revocations are the ways to stop the world's client using its keys.
func revocations(t *testing.T, script func(*world, func(*policy.Rules))) {
	t.Run("client", func(t *testing.T) {
		scenario(t, func(w *world) { script(w, func(r *policy.Rules) { r.Clients = nil }) })
	})
	t.Run("keys", func(t *testing.T) {
		scenario(t, func(w *world) { script(w, func(r *policy.Rules) { r.Disabled = w.confirmed }) })
	})
}

// revoke has each operator sign the next version and hand it to its party.
func (w *world) revoke(edit func(*policy.Rules), operators ident.PartySet) {
	w.referee.Threat.Denying = true
	amended := *w.fixture
	amended.Policies = slices.Clone(amended.Policies)
	for p := range operators.All() {
		w.require(amended.Amend(p, edit) == nil, "the policy cannot be amended")
		w.first(p).step(func(q *process) { q.party.SetPolicy(amended.Policies[p-1]) })
	}
}

// hostsToUndo works from the parties' acknowledgements, as `policy await` does.
func (w *world) hostsToUndo() int {
	holders := 0
	for _, p := range w.parties() {
		held, revoking := w.synced(p), 0
		for operator := range w.cluster.Everyone().All() {
			if held.Policies[operator].Version > 1 {
				revoking++
			}
		}
		if revoking >= policy.Revokers(w.cluster) {
			holders++
		}
	}
	return max(policy.Withstands(w.cluster, holders)+1, 0)
}

func (w *world) signsAny(via *process) (signed bool) {
	for range 10 {
		signed = w.ask(via, w.fresh(via)).signed() || signed
		w.run(100 * ms)
	}
	return signed
}

// Party 1's host hides it from 5, 6 and 7, then restores its disk and shows it to those alone.
func TestOneHostCannotUndoARevocation(t *testing.T) {
	revocations(t, func(w *world, edit func(*policy.Rules)) {
		c1, _ := w.open()
		old := w.snapshot(1).snapshot()
		w.sever(w.first(1), 5, 6, 7)
		w.run(2500 * ms)
		w.revoke(edit, set(1, 2, 3, 4))
		w.run(3000 * ms)
		w.require(!w.signsAny(c1), "the revocation never worked")
		w.sever(w.replace(1, old), 2, 3, 4)
		w.run(5000 * ms)
		w.require(!w.signsAny(c1), "one host undid the revocation")
	})
}

// The count that operators are told is exact: one host fewer fails, and that many succeed.
func TestARevocationWithstandsAsManyHostsAsItsAcknowledgementsSay(t *testing.T) {
	for holders := ident.Party(4); holders <= 7; holders++ {
		for _, enough := range []bool{false, true} {
			t.Run("", func(t *testing.T) {
				scenario(t, func(w *world) { undoRevocation(w, holders, enough) })
			})
		}
	}
}

func undoRevocation(w *world, holders ident.Party, enough bool) {
	w.open()
	var old [8]*disk
	for p := range w.cluster.Everyone().All() {
		old[p] = w.snapshot(p).snapshot()
	}
	w.filter = func(pc parcel) bool { return pc.kind != wire.TypePolicyCopy || pc.to.owner.peer.Party <= holders }
	w.revoke(func(r *policy.Rules) { r.Clients = nil }, set(1, 2, 3, 4))
	w.run(3000 * ms)
	needed := w.hostsToUndo()
	w.require(needed == int(holders)-3, "with %d holders it takes %d hosts", holders, needed)

	// Only 1, 5, 6 and 7 come back. Honest hosts restart them from their own disks.
	hostile := []ident.Party{1, 5, 6, 7}[:needed]
	if !enough {
		hostile = hostile[:needed-1]
	}
	for _, p := range slices.Clone(w.processes) {
		w.kill(p)
	}
	for _, p := range []ident.Party{1, 5, 6, 7} {
		if slices.Contains(hostile, p) {
			w.replace(p, old[p])
		} else {
			w.startParty(p, w.disks[p])
		}
	}
	w.filter = func(pc parcel) bool { return pc.kind != wire.TypePolicyCopy }
	via := w.startCoordinator(1)
	w.run(5000 * ms)
	signed := via.coordinator.Ready() && w.signsAny(via)
	w.require(signed == enough, "%d holders, hostile hosts %v: signed = %t", holders, hostile, signed)
}

func TestAPolicyIsNotAcknowledgedUntilItIsOnDisk(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		w.run(100 * ms)
		w.revoke(func(r *policy.Rules) { r.Clients = nil }, set(1, 2, 3, 4))
		w.require(w.hostsToUndo() == 0, "a policy was acknowledged before it was written")
		w.require(w.synced(w.first(1)).Policies[1].Version == 1, "party 1 acknowledged its own before it was written")
		w.settle()
		w.require(w.hostsToUndo() == 4, "the policies did not spread")
	})
}

// A coordinator shows party 1 a batch before the revocation, and the other members after it.
func TestABatchThatWasVettedBeforeARevocationYieldsNoShareAfterIt(t *testing.T) {
	revocations(t, func(w *world, edit func(*policy.Rules)) {
		c1, _ := w.open()
		for p := range set(2, 3, 4).All() {
			w.kill(w.first(p))
		}
		w.settle()
		w.mustCarry(2, c1)
		// A hedge gives the batch's blocks back, and the peers would then refuse it for that.
		release := w.hold(func(pc parcel) bool {
			return (pc.kind == wire.TypeSpend || pc.kind == wire.TypeLease) && pc.to.owner.peer.Party != 1
		})
		replies, calls := tap[*wire.Shares](w), w.submit(c1, w.fresh(c1))
		w.run(20 * ms)
		w.revoke(edit, set(1))
		w.run(100 * ms)
		release()
		w.await(calls...)
		w.run(100 * ms)
		w.require(!slices.ContainsFunc(*replies, func(s sighting[*wire.Shares]) bool {
			return s.from.peer.Party == 1 && len(s.m.Shares) > 0
		}), "party 1 released a share that its policy forbids")
	})
}

func TestACoordinatorCarriesAPolicyBetweenPartiesThatAreCutOff(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		for p := range set(1, 2, 3, 4).All() {
			w.sever(w.first(p), 5, 6, 7)
		}
		w.revoke(func(r *policy.Rules) { r.Clients = nil }, set(1, 2, 3, 4))
		w.run(3000 * ms)
		w.require(w.hostsToUndo() == 4, "it takes only %d hosts", w.hostsToUndo())
	})
}

// One party can serve a stored result, and three have revoked nothing.
func TestFourOperatorsAlsoStopStoredResults(t *testing.T) {
	revocations(t, func(w *world, edit func(*policy.Rules)) {
		c1, c2 := w.open()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.settle()
		w.revoke(edit, set(1, 2, 3, 4))
		w.settle()
		w.mustRefuse(c2, r, service.Denied)
		for p := range set(1, 2, 3).All() {
			w.kill(w.first(p))
		}
		w.settle()
		w.mustRefuse(c2, r, service.Denied)
	})
}
