package flight

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/status"
)

func (d *Dispatcher) convict(p ident.Party, detail string) {
	d.Alarms.Raise(status.BadShare, p, detail)
	d.picker.Convict(p, d.Host.Now())
}

// blame finds out who spoiled a signature, by checking each share against the
// key's verification shares.
func (d *Dispatcher) blame(b *batch, s frost.Reply) {
	d.fail(b.lane)
	if d.blaming {
		return
	}
	d.blaming = true
	asked, binding := b.requests[s.Order].Call, d.Binding
	width := binding.Width(len(b.replies))
	signer, _ := binding.ChildOf(curve.Encoded(asked.Key), asked.Path) // a key that is no point has no verification shares
	req := frost.Request{
		Key: signer.Key, Tweak: signer.Tweak, Message: asked.Message, MessageHash: asked.MessageHash,
		Commitments: b.combined[s.Order*width : (s.Order+1)*width],
	}
	d.Desk.VerificationShares(asked.Key, func(byParty []curve.Eighth) {
		if byParty == nil {
			d.blaming = false
			return
		}
		var signers, bad []uint8
		var own []frost.Commitment
		var verification []curve.Eighth
		for i, m := range b.lane.members {
			signers, own = append(signers, uint8(m.peer.Party)), append(own, b.nonces.commitments[i][s.Order])
			verification = append(verification, byParty[m.peer.Party-1])
		}
		var err error
		d.Host.Work(host.Sign, func() { bad, _, err = binding.Blame(signers, req, own, verification, s.Shares) }, func() {
			d.blaming = false
			for _, p := range bad {
				d.convict(ident.Party(p), "it sent a share that fails its check")
			}
			if err == nil && len(bad) == 0 {
				d.convict(ident.Party(signers[0]), "it sent a wrong key with good shares")
			}
		})
	})
}
