package succession

import (
	"cmp"
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// The new policies are copied from the old ones some time before the handover, so they lack any later
// revocation. A successor signs only after t old parties have endorsed its estate, and one of those holds
// each revocation that was confirmed. So they endorse it only while every new policy upholds theirs (rule 16).

// vetting says that a new party's policy has passed, for a successor and against the old policies of a gate.
type vetting struct {
	successor ident.ClusterID
	gate      *policy.Gate
}

func (p *Party) vet(m *wire.Vet, reply replier) {
	p.forSuccessor(m.Successor, reply.run(), func(*dkg.Roster) {
		successor := p.successor
		p.withdrawnKeys(reply, func(keys []ident.Key) { p.vetFor(successor, keys, m, reply) })
	})
}

// withdrawnKeys passes then the keys of withdrawn imports. A successor inherits them, and cannot tell them from others (rule 38).
func (p *Party) withdrawnKeys(reply replier, then func([]ident.Key)) {
	q := store.Query{Shares: true}
	for _, r := range p.Copier.Barred() {
		q.Runs = append(q.Runs, r.ID)
	}
	p.Store.Look(q, reply.run().Having(func(v *store.View) {
		var keys []ident.Key
		for _, id := range q.Runs {
			shares := v.Shares(v.Run(id))
			for i := range shares {
				if used := p.Store.Cached(shares[i].Key()); used == nil || used.Position() == shares[i].Position() {
					keys = append(keys, shares[i].Key())
				}
			}
		}
		then(keys)
	}))
}

func disablesAll(shown *policy.Signed, withdrawn []ident.Key) error {
	for _, key := range withdrawn {
		if !shown.Disables(key) {
			return fmt.Errorf("it does not disable all %d keys of withdrawn imports, such as %v", len(withdrawn), key)
		}
	}
	return nil
}

func (p *Party) vetFor(successor *manifest.Manifest, withdrawn []ident.Key, m *wire.Vet, reply replier) {
	gate := p.Gate()
	var err error
	p.host.Work(host.Background, func() {
		var shown *policy.Signed
		if shown, err = policy.Parse(successor, m.Party, m.Policy); err == nil {
			err = cmp.Or(gate.Upheld(shown), disablesAll(shown, withdrawn))
		}
	}, func() {
		if err != nil {
			delete(p.vetted, m.Party)
			reply.run().Refuse(wire.KeyDenied, fmt.Errorf("the policy of new party %d would undo a revocation: %w; "+
				"revoke that in the successor too, and grant anything new once the handover has ended", m.Party, err))
			return
		}
		p.vetted[m.Party] = vetting{successor.Cluster().ID, gate}
		reply(wire.HandoverReply{})
	})
}

// upheld reports whether every policy of a successor has passed since the party's own last changed, and it has the freezes.
func (p *Party) upheld(successor ident.Cluster) bool {
	for party := range successor.Everyone().All() {
		if p.vetted[party] != (vetting{successor.ID, p.Gate()}) {
			return false
		}
	}
	return p.FreezesCarried == nil || p.FreezesCarried(successor)
}
