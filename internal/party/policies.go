package party

import (
	"fmt"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	policyKind = "policy copy v1"
	// copyPause is the least time between two copies of a policy to one peer.
	copyPause = 500 * time.Millisecond
)

// policies is the newest signed policy seen for every party. Keeping the
// others' is what lets a party that was handed an old one be caught and healed.
type policies struct {
	disk   host.Disk
	box    *seal.Box
	newest [ident.MaxParties + 1]*policy.Signed
	saving ident.PartySet
	gate   atomic.Pointer[policy.Gate]
	// vouched is the peers that have been heard and remembered no newer policy of ours.
	vouched ident.PartySet
}

func policyFile(p ident.Party) string { return fmt.Sprintf("policies/%d", p) }

func (ps *policies) version(p ident.Party) uint64 {
	if ps.newest[p] == nil {
		return 0
	}
	return ps.newest[p].Version()
}

func (p *Party) loadPolicies(d host.Disk, box *seal.Box) {
	ps := &p.policies
	ps.disk, ps.box = d, box
	for party := range p.cluster.Everyone().All() {
		// A copy that is missing or damaged comes back from a peer.
		if sealed, err := d.Read(policyFile(party)); err == nil {
			if text, err := box.Open(nil, policyKind, []byte{byte(party)}, sealed); err == nil {
				ps.newest[party], _ = policy.Parse(p.cfg.Manifest, party, text)
			}
		}
	}
	if own := ps.newest[p.self.Party]; own != nil {
		ps.gate.Store(policy.NewGate(own, p.cfg.Secret))
	}
	p.SetPolicy(p.cfg.Policy)
}

// SetPolicy adopts the party's own signed policy, unless it knows a newer one.
func (p *Party) SetPolicy(signed *policy.Signed) {
	if known := p.policies.version(p.self.Party); signed.Version() < known {
		p.raiseStale(p.self.Party, signed.Version(), known)
	}
	p.adoptPolicy(signed)
}

func (p *Party) raiseStale(party ident.Party, has, known uint64) {
	p.alarms.Raise(status.StalePolicy, party, fmt.Sprintf("it was given policy version %d after version %d, which stays in force", has, known))
}

func (p *Party) adoptPolicy(signed *policy.Signed) {
	ps, party := &p.policies, signed.Party()
	if ps.newest[party] != nil && signed.Version() <= ps.version(party) {
		return
	}
	ps.newest[party] = signed
	if party == p.self.Party {
		ps.gate.Store(policy.NewGate(signed, p.cfg.Secret))
		p.host.Log().Info("policy in force", "version", signed.Version())
	}
	p.savePolicy(party)
}

func (p *Party) savePolicy(party ident.Party) {
	ps := &p.policies
	if ps.saving.Has(party) {
		return
	}
	ps.saving = ps.saving.With(party)
	signed, disk, box := ps.newest[party], ps.disk, ps.box
	var err error
	p.host.Work(host.IO, func() {
		err = disk.Replace(policyFile(party), box.Seal(nil, policyKind, []byte{byte(party)}, signed.Bytes()))
	}, func() {
		ps.saving = ps.saving.Without(party)
		if err != nil {
			p.host.Log().Warn("a copy of a policy cannot be written", "of_party", int(party), "error", err)
			p.host.After(5*time.Second, func() { p.savePolicy(party) })
		} else if ps.newest[party] != signed {
			p.savePolicy(party)
		}
	})
}

func (p *Party) takePolicy(from ident.Peer, m *wire.PolicyCopy) {
	if m.Party != from.Party && m.Party != p.self.Party {
		return
	}
	if signed, err := policy.Parse(p.cfg.Manifest, m.Party, m.Signed); err == nil {
		p.adoptPolicy(signed)
	}
}

// comparePolicies sends a peer whichever policy, its own or ours, it is behind on.
func (p *Party) comparePolicies(link *presence.Link, r *run, first bool) {
	ps, peer := &p.policies, link.Peer
	r.policy = link.Beat.Policy
	if link.Beat.YourPolicy <= ps.version(p.self.Party) {
		ps.vouched = ps.vouched.With(peer.Party)
	}
	if first && p.stale(peer) {
		p.raiseStale(peer.Party, r.policy, ps.version(peer.Party))
	}
	if now := p.host.Now(); now >= r.copyAt {
		for _, behind := range []struct {
			party ident.Party
			has   uint64
		}{{peer.Party, r.policy}, {p.self.Party, link.Beat.YourPolicy}} {
			if behind.has < ps.version(behind.party) {
				p.host.Send(peer, &wire.PolicyCopy{Party: behind.party, Signed: ps.newest[behind.party].Bytes()})
				r.copyAt = now + copyPause
			}
		}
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
	r := p.watch.runs[peer]
	return r == nil || r.policy < p.policies.version(peer.Party)
}

// quarantined reports whether the incarnation's own operator has disowned it.
func (p *Party) quarantined(peer ident.Peer) bool {
	signed := p.policies.newest[peer.Party]
	return signed != nil && signed.Quarantines(peer.Incarnation)
}
