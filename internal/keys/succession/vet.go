package succession

import (
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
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
	gate := p.Gate()
	p.forSuccessor(m.Successor, reply.run(), func(*dkg.Roster) {
		successor := p.successor
		var err error
		p.host.Work(host.Background, func() {
			var shown *policy.Signed
			if shown, err = policy.Parse(successor, m.Party, m.Policy); err == nil {
				err = gate.Upheld(shown)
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
