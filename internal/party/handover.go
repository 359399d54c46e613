package party

import (
	"fmt"
	"time"

	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
)

// beforeDealing makes sure that no share leaves unnoticed (rule 21).
func (p *Party) beforeDealing(successor *manifest.Manifest, done func(error)) {
	c := successor.Cluster()
	p.alarms.Raise(status.HandingOver, p.self.Party, fmt.Sprintf("it is dealing its share of every key to successor %x, of %d-of-%d, for which the operators of parties %v signed",
		c.ID, c.Threshold, c.Parties, successor.Givers()))
	p.journal.Handover(c.ID, done)
}

// awaitEnding keeps the certificate of the end of the handover to this epoch, which a retirement needs (rule 24).
func (p *Party) awaitEnding() {
	if p.cfg.Manifest.Predecessor == nil {
		return
	}
	p.keys.Ending(func(certificate []byte) {
		if p.policies.ending = certificate; certificate == nil {
			p.host.After(100*time.Millisecond, p.awaitEnding)
		}
	})
}

// PassOver is [keys.Holder.PassOver].
func (p *Party) PassOver(done func(error)) { p.keys.PassOver(done) }
