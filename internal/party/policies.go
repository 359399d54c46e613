package party

import (
	"fmt"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/peers/relay"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/policy"
)

const policyKind = "policy copy v1"

// policies is the newest signed policy seen for every party. Keeping the
// others' is what lets a party that was handed an old one be caught and healed.
type policies struct {
	*relay.Relay
	refusals
	disk   host.Disk
	box    *seal.Box
	given  uint64 // the version of its own that the host last gave
	saving ident.PartySet
	gate   atomic.Pointer[policy.Gate]
	// vouched is the peers that have been heard and remembered no newer policy of ours.
	vouched ident.PartySet

	synced       policy.Holding
	acknowledged []byte // synced, once it has been signed
}

func policyFile(p ident.Party) string { return fmt.Sprintf("policies/%d", p) }

// loadPolicies writes each copy again, since the last incarnation may have died before it synced.
func (p *Party) loadPolicies(d host.Disk, box *seal.Box) {
	ps := &p.policies
	ps.Relay, ps.disk, ps.box = relay.New(p.host, p.cfg.Manifest, p.adoptPolicy), d, box
	ps.log = p.host.Log()
	host.Every(p.host, time.Second, ps.nextSecond)
	for party := range p.cluster.Everyone().All() {
		// A copy that is missing or damaged comes back from a peer.
		if sealed, err := d.Read(policyFile(party)); err == nil {
			if text, err := box.Open(nil, policyKind, []byte{byte(party)}, sealed); err == nil {
				if signed, err := policy.Parse(p.cfg.Manifest, party, text); err == nil {
					ps.Adopt(signed)
				}
			}
		}
	}
	p.SetPolicy(p.cfg.Policy)
}

// SetPolicy adopts the party's own signed policy, unless it knows a newer one.
func (p *Party) SetPolicy(signed *policy.Signed) {
	if known := p.policies.Newest(p.self.Party); known != nil && signed.Version() <= known.Version() && signed.Edition() != known.Edition() {
		p.raiseStale(p.self.Party, signed.Version(), known.Version())
	}
	p.policies.given = signed.Version()
	p.policies.Adopt(signed)
}

func (p *Party) raiseStale(party ident.Party, has, known uint64) {
	p.alarms.Raise(status.StalePolicy, party, fmt.Sprintf("it was given policy version %d after version %d, which stays in force", has, known))
}

func (p *Party) adoptPolicy(signed *policy.Signed) {
	ps := &p.policies
	gate := ps.gate.Load()
	if signed.Party() == p.self.Party {
		gate = policy.NewGate(signed, p.cfg.Secret)
		p.host.Log().Info("policy in force", "version", signed.Version())
		if p.lanes != nil {
			p.lanes.Abandon()
		}
	}
	if gate != nil {
		ps.gate.Store(gate.Among(p.cfg.Manifest, ps.All()))
	}
	p.savePolicy(signed.Party())
}

func (p *Party) savePolicy(party ident.Party) {
	ps := &p.policies
	if ps.saving.Has(party) {
		return
	}
	ps.saving = ps.saving.With(party)
	signed, disk, box := ps.Newest(party), ps.disk, ps.box
	var err error
	p.host.Work(host.IO, func() {
		err = disk.Replace(policyFile(party), box.Seal(nil, policyKind, []byte{byte(party)}, signed.Bytes()))
	}, func() {
		ps.saving = ps.saving.Without(party)
		if err != nil {
			p.host.Log().Warn("a copy of a policy cannot be written", "of_party", int(party), "error", err)
			p.host.After(5*time.Second, func() { p.savePolicy(party) })
			return
		}
		if ps.synced[party], ps.acknowledged = signed.Edition(), nil; ps.Newest(party) != signed {
			p.savePolicy(party)
		}
	})
}

// acknowledgePolicies is the party's word for the policies that outlast its restart.
func (p *Party) acknowledgePolicies() []byte {
	ps := &p.policies
	if ps.acknowledged == nil {
		ps.acknowledged = ps.synced.Acknowledge(p.cfg.Secret, p.self.Cell)
	}
	return ps.acknowledged
}

// comparePolicies takes from a beat which policy the peer obeys, and which of ours it knows.
func (p *Party) comparePolicies(link *presence.Link, r *incarnation, first bool) {
	ps, peer := &p.policies, link.Peer
	r.policy = link.Beat.Policy
	if link.Beat.YourPolicy <= ps.Version(p.self.Party) {
		ps.vouched = ps.vouched.With(peer.Party)
	}
	if given := link.Beat.GivenPolicy; first && given < ps.Version(peer.Party) {
		p.raiseStale(peer.Party, given, ps.Version(peer.Party))
	}
}

func (p *Party) vouchedFor() bool { return p.policies.vouched.Len() >= p.cluster.Threshold-1 }

// trustedGate is the party's policy, or nil while that may be an old one.
func (p *Party) trustedGate() *policy.Gate {
	if !p.vouchedFor() || p.quarantined(p.self) {
		return nil
	}
	return p.policies.gate.Load()
}

func (p *Party) stale(peer ident.Peer) bool {
	r := p.watch.known[peer]
	return r == nil || r.policy < p.policies.Version(peer.Party)
}

// quarantined reports whether the incarnation's own operator has disowned it.
func (p *Party) quarantined(peer ident.Peer) bool {
	signed := p.policies.Newest(peer.Party)
	return signed != nil && signed.Quarantines(peer.Incarnation)
}
