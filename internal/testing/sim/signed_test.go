package sim

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

// synced is what a party acknowledges.
func (w *world) synced(p *process) *policy.Holding {
	held, err := policy.ParseHolding(w.fixture.Manifest, 0, p.peer.Party, policy.Challenge{}, p.party.Acknowledge(policy.Challenge{}))
	if w.require(err == nil, "%v: %v", p, err); err != nil {
		return new(policy.Holding)
	}
	return held
}

// revision is a signed revision of m, which the world's hosts never put in a file.
func (w *world) revision(m *manifest.Manifest, edit func(*manifest.Contents)) *manifest.Manifest {
	operators := *w.fixture
	operators.Manifest = m
	w.require(operators.Revise(edit) == nil, "the manifest cannot be revised")
	return operators.Manifest
}

func withoutCoordinator2(c *manifest.Contents) {
	c.Coordinators = slices.DeleteFunc(c.Coordinators, func(card manifest.Card) bool { return card.Number == 2 })
}

// Party 5 has revoked nothing itself. Its host restores its disk, and holds the others' policies back.
func TestOneHostCannotShowResultsToARevokedClient(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		w.run(12000 * ms)
		old := w.snapshot(5).snapshot()
		w.revoke(func(r *policy.Rules) { r.Clients = nil }, set(1, 2, 3, 4))
		w.run(3000 * ms)
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypePolicyCopy }
		restored := w.replace(5, old)
		w.run(5000 * ms)
		replies := tap[*wire.Findings](w)
		w.require(!w.ask(c1, r).signed() && !w.ask(c1, lookupOf(r)).signed(), "the client read its signature")
		for _, s := range *replies {
			w.require(!slices.ContainsFunc(s.m.Findings, func(f wire.Finding) bool { return f.Result != nil }), "%v disclosed a result", s.from)
		}
		w.require(!restored.party.Status().Ready, "party 5 serves without the policies that its peers list")
		w.filter = nil
		w.settle()
		w.require(restored.party.Status().Ready, "party 5 has not recovered")
	})
}

func TestAFileThatIsMerelyClaimedCostsOnlyItsClaimantsAnswer(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.kill(w.first(5))
		w.kill(w.first(6))
		liar, claimed := w.first(7), ident.Edition{Version: 99}
		lie := &wire.Listing{Has: policy.Holding{Manifests: []ident.Edition{claimed}}}
		for p := range lie.Has.Policies {
			lie.Has.Policies[p] = claimed
		}
		w.filter = func(pc parcel) bool {
			return pc.from() != liar || pc.kind != wire.TypeListing || slices.Equal(pc.encoded, wire.Append(nil, lie))
		}
		w.every(50*ms, func() {
			for _, p := range w.processes {
				if p != liar {
					w.send(liar, p.peer, lie)
				}
			}
		})
		listings := tap[*wire.Listing](w)
		for p := range set(1, 2, 3, 4).All() {
			w.restart(w.first(p))
		}
		w.run(5000 * ms)
		for p := range set(1, 2, 3, 4).All() {
			w.require(w.first(p).party.Status().Ready, "party %d waits for what the liar claims", p)
		}
		w.kill(liar)
		w.settle()
		w.mustCarry(2, c1)
		for _, s := range *listings {
			w.require(s.from == liar || s.m.Has.Policies[1].Version == 1 && !slices.Contains(s.m.Has.Manifests, claimed), "%v passed the claim on", s.from)
		}
	})
}

// Operator 7 could otherwise stop the rest, by showing each a policy that the others lack.
func TestPartiesThatHoldDifferentPoliciesOfAnotherStillSign(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.filter = func(pc parcel) bool { return pc.kind != wire.TypePolicyCopy || pc.to.owner.peer.Party != 4 }
		w.revoke(func(r *policy.Rules) { r.Disabled = []ident.Key{{1}} }, set(7))
		w.settle()
		w.lastFour()
		w.restart(w.first(1))
		w.run(5000 * ms)
		w.require(w.synced(w.first(1)).Policies[7] != w.synced(w.first(4)).Policies[7], "the parties hold the same")
		w.require(w.first(1).party.Status().Ready, "party 1 does not count a peer that is behind")
		w.mustCarry(2, c1)
	})
}

func TestFourPartiesStartByThemselves(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		for _, p := range slices.Clone(w.processes) {
			w.kill(p)
		}
		for p := range set(1, 2, 3).All() {
			w.startParty(p, w.disks[p])
		}
		w.settle()
		w.require(!w.first(1).party.Status().Ready, "three parties serve")
		w.startParty(4, w.disks[4])
		w.settle()
		for _, p := range w.parties() {
			w.require(p.party.Status().Ready, "%v: %s", p, p.party.Status().Reason)
		}
	})
}

func TestHostsCannotRollTheManifestBack(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		old, first := w.snapshot(5).snapshot(), w.fixture.Manifest
		removal := w.revision(first, withoutCoordinator2)
		higher := w.revision(w.revision(first, func(*manifest.Contents) {}), func(*manifest.Contents) {})
		w.first(1).step(func(p *process) { p.party.SetManifest(removal) })
		w.first(7).step(func(p *process) { p.party.SetManifest(higher) })
		w.run(3000 * ms)
		inForce := func(when string, parties ...*process) {
			for _, p := range parties {
				m := p.party.Manifest()
				w.require(m.Revision == higher.Revision && m.Coordinator(2) == nil, "%s, %v has revision %d with %d coordinators", when, p, m.Revision, len(m.Coordinators))
			}
		}
		inForce("after rival revisions", w.parties()...)

		w.filter = func(pc parcel) bool { return pc.kind != wire.TypeManifestCopy }
		for _, p := range w.parties() {
			w.cutPower(p)
		}
		for p := range set(1, 2, 3, 4, 6, 7).All() {
			inForce("after a restart", w.startParty(p, w.disks[p]))
		}
		restored := w.replace(5, old)
		w.run(3000 * ms)
		w.require(!restored.party.Status().Ready, "party 5 serves under an old manifest")
		w.filter = nil
		w.run(3000 * ms)
		inForce("after a restore", restored)
		w.require(restored.party.Status().Ready, "party 5 has not recovered")
	})
}

func TestOfTwoPoliciesOfOneVersionEveryPartyKeepsTheSame(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		var rivals []*policy.Signed
		for i := range byte(2) {
			rules := w.fixture.Policies[0].Rules()
			rules.Disabled = []ident.Key{{i}}
			signed, err := policy.Sign(w.fixture.Manifest, w.fixture.Admins[0], 2, rules)
			w.require(err == nil, "%v", err)
			rivals = append(rivals, signed)
		}
		slices.SortFunc(rivals, func(a, b *policy.Signed) int { return a.Edition().Compare(b.Edition()) })
		for _, signed := range rivals {
			w.first(1).step(func(p *process) { p.party.SetPolicy(signed) })
			w.settle()
		}
		w.first(1).step(func(p *process) { p.party.SetPolicy(rivals[0]) })
		w.settle()
		for _, p := range w.parties() {
			w.require(w.synced(p).Policies[1] == rivals[1].Edition(), "%v keeps the lower digest", p)
		}
		w.mustCarry(2, c1)
	})
}

func TestAPolicyThatCannotBeReadIsRelayedAndStopsNoOtherParty(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.referee.Threat.Denying = true
		body := slices.Concat([]byte("oncesig policy v9\x00"), w.cluster.ID[:], []byte{1, 5}, []byte("rules of a later release"))
		future, err := policy.Parse(w.fixture.Manifest, 1, append(body, ed25519.Sign(w.fixture.Admins[0].Key(), body)...))
		if w.require(err == nil, "%v", err); err != nil {
			return
		}
		w.first(1).step(func(p *process) { p.party.SetPolicy(future) })
		w.settle()
		for p := range set(1, 6, 7).All() {
			w.kill(w.first(p))
		}
		w.replace(5, w.snapshots[5][0])
		w.run(5000 * ms)
		for _, p := range w.parties() {
			w.require(w.synced(p).Policies[1] == future.Edition(), "%v has not kept it", p)
		}
		w.mustCarry(2, c1)
	})
}

// successor is signed by the first four operators.
func (w *world) successor() *fixture.Cluster {
	next, err := w.fixture.Succeed(rand.NewChaCha8([32]byte{1}), 4, 7, set(1, 2, 3, 4))
	if err != nil {
		panic(err)
	}
	return next
}

// ending is what some of a successor's parties would certify at the end of a handover.
func ending(next *fixture.Cluster, parties int) string {
	closing := next.Manifest.Roster().Closing(dkg.Estate{})
	record := dkg.Record{Transcript: closing.Bytes}
	for _, party := range next.Parties[:parties] {
		record.Endorsements = append(record.Endorsements, keys.NewMember(next.Manifest, party).Endorse(dkg.Stored, closing.ID))
	}
	return string(codec.Append(nil, record.Fields))
}

func TestARetirementWithItsCertificateStopsTheOldPartiesForGood(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		old, next := w.snapshot(5).snapshot(), w.successor()
		retire := func(certificate string) error {
			return next.Revise(func(c *manifest.Contents) { c.Retired, c.Ending = true, certificate })
		}
		show := func(m *manifest.Manifest) {
			w.first(1).step(func(p *process) { p.party.SetManifest(m) })
			w.settle()
		}
		w.require(retire(ending(next, 6)) != nil, "six parties made a certificate")
		w.require(retire("") == nil, "no retirement can be signed")
		show(next.Manifest)
		w.require(retire(ending(next, 7)) == nil, "the certificate is refused")
		unsealed, _ := manifest.New(next.Manifest.Contents)
		for _, admin := range slices.Concat(w.fixture.Admins, next.Admins) {
			w.require(admin.Sign(unsealed) == nil, "an operator cannot sign")
		}
		show(unsealed)
		w.mustCarry(2, c1)

		stopped := func(when string) {
			for _, p := range w.parties() {
				w.require(strings.Contains(p.party.Status().Reason, "retired"), "%s, %v says %q", when, p, p.party.Status().Reason)
			}
		}
		r, shares := w.fresh(c1), tap[*wire.Shares](w)
		show(next.Manifest)
		stopped("once one was told")
		w.require(!w.ask(c1, r).signed() && sharesIn(shares) == 0, "a retired party signed")
		for _, p := range slices.Clone(w.processes) {
			w.kill(p)
		}
		for p := range set(1, 2, 3, 4).All() {
			w.startParty(p, w.disks[p])
		}
		stopped("after a restart")
		w.replace(5, old)
		w.settle()
		stopped("after a restore")
	})
}

func TestAPartyDealsOnlyAfterAnAlarmAndASyncedRecord(t *testing.T) {
	for _, hung := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, _ := w.open()
				text, dealer, replies := w.successor().Manifest.Bytes(), w.first(1), tap[*wire.HandoverReply](w)
				alarmed := func() bool {
					return slices.ContainsFunc(dealer.party.Status().Alarms, func(a status.Alarm) bool { return a.Kind == status.HandingOver })
				}
				w.send(c1, dealer.peer, &wire.Will{Successor: text, List: true})
				w.settle()
				if w.require(len(*replies) == 1 && len((*replies)[0].m.Lots) > 0 && !alarmed(), "the party listed no keys"); w.failed() {
					return
				}
				if hung {
					w.hangDisks(1)
				}
				w.send(c1, dealer.peer, &wire.Bequeath{Successor: text, Dealers: set(1, 2, 3, 4), Sources: []ident.Digest{(*replies)[0].m.Lots[0].ID}})
				w.settle()
				dealt := len(*replies) > 1 && len((*replies)[1].m.Dealing) > 0
				w.require(alarmed() && dealt != hung, "alarm: %t, dealt: %t", alarmed(), dealt)
			})
		})
	}
}
