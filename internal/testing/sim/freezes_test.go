package sim

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/freezing"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/policy"
)

func (w *world) appointOwner() {
	w.revoke(func(r *policy.Rules) { r.Clients[0].Own = []string{policy.AnyGroup} }, w.cluster.Everyone())
	w.settle()
}

// freeze freezes a target for the first time, and demands an answer within a second.
func (w *world) freeze(via *process, target freeze.Target) (result service.Changed, no *service.Refusal) {
	q := freeze.Query{Group: service.DefaultGroup, Targets: []freeze.Target{target}}
	change := q.Freezing(make(freeze.States, 1), freeze.Nonce{1}, time.Time{})
	consent := freezing.Call{Approval: service.Approval{Client: w.fixture.Client.ID()}}
	approval.NewTagger(w.fixture.Client, w.fixture.Manifest).Tags(change.Digest(w.cluster.ID), &consent.Tags)
	answered := false
	done := func(got service.Changed, why *service.Refusal) {
		result = got
		no = why
		answered = true
	}
	via.step(func(p *process) {
		p.coordinator.Freezing().Certify(&change, &consent, func(r *freeze.Record, why *service.Refusal) {
			if why != nil {
				done(service.Changed{}, why)
				return
			}
			p.coordinator.Freezing().Store(r, &consent, done)
		})
	})
	w.require(w.runUntil(time.Second, func() bool { return answered }), "the freeze has no answer")
	return result, no
}

func TestAFreezeOutlastsARestartOfAllAndTheRollbackOfThree(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.appointOwner()
		before := w.fresh(c1)
		w.mustSign(c1, before)
		old := []*disk{w.snapshot(1), w.snapshot(2), w.snapshot(3)}
		result, no := w.freeze(c1, freeze.Target{Key: before.key})
		w.require(no == nil && result.Withstands == 3, "it withstands %d: %v", result.Withstands, no)
		w.require(w.ask(c1, lookupOf(before)).signed(), "a frozen key's signature cannot be looked up")

		for _, p := range slices.Clone(w.parties()) {
			w.cutPower(p)
		}
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypeFreezeReply }
		for p := range w.cluster.Everyone().All() {
			if p <= 3 {
				w.replace(p, old[p-1])
			} else {
				w.startParty(p, w.disks[p])
			}
		}
		w.run(5000 * ms)
		for p := range set(1, 2, 3).All() {
			w.require(!w.first(p).party.Status().Ready, "party %d is ready on the word of two", p)
		}
		w.filter = nil
		w.run(20000 * ms)
		for p := range set(5, 6, 7).All() {
			w.kill(w.first(p))
		}
		w.settle()
		after := w.fresh(c1)
		after.key = before.key
		w.mustRefuse(c1, after, service.Denied)
	})
}

// Six parties on new disks are as a new cell is: each is level with five peers that have no freeze.
func TestKeysAreNotCopiedAheadOfTheirFreezes(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.appointOwner()
		key := w.confirmed[0]
		_, no := w.freeze(c1, freeze.Target{Key: key})
		w.require(no == nil, "the freeze gives %v", no)
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypeFreezeReply }
		wiped := w.cluster.Everyone().Without(1)
		for p := range wiped.All() {
			w.replace(p, w.newDisk(nil, 0))
		}
		w.run(5000 * ms)
		for p := range wiped.All() {
			w.require(w.first(p).party.Status().Keys == 0, "party %d has a frozen key, and not its freeze", p)
		}
		w.filter = nil
		w.run(20000 * ms)
		w.kill(w.first(1))
		w.settle()
		after := w.fresh(c1)
		after.key = key
		w.mustRefuse(c1, after, service.Denied)
	})
}

func TestAFreezeIsDoneOnlyWithFourParties(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.appointOwner()
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypeFreezeReply || pc.from().peer.Party > 3 }
		result, no := w.freeze(c1, freeze.Target{Key: w.confirmed[0]})
		w.require(no == nil && result.Withstands == 0, "with three parties silent, it withstands %d: %v", result.Withstands, no)
		w.filter = nil
		for p := range set(1, 2, 3, 4).All() {
			w.kill(w.first(p))
		}
		w.settle()
		_, no = w.freeze(c1, freeze.Target{Key: w.confirmed[1]})
		w.require(no != nil && no.Code == service.Retry, "with three parties up: %v", no)
	})
}

func TestAnyFourPartiesFreeze(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.appointOwner()
		for up := ident.PartySet(2); up <= w.cluster.Everyone(); up += 2 {
			if up.Len() != 4 {
				continue
			}
			reached := up.With(0) // and the coordinators
			w.filter = func(pc parcel) bool { return reached.Has(pc.from().peer.Party) && reached.Has(pc.to.owner.peer.Party) }
			_, no := w.freeze(c1, freeze.Target{Key: w.confirmed[0], Path: up.String()})
			w.require(no == nil, "with parties %v: %v", up, no)
		}
	})
}
