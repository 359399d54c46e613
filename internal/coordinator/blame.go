package coordinator

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/status"
)

func (c *Coordinator) convict(p ident.Party, detail string) {
	c.alarms.Raise(status.BadShare, p, detail)
	c.picker.Convict(p, c.host.Now())
}

// blame finds out who spoiled a signature, by checking each share against the
// key's verification shares.
func (c *Coordinator) blame(b *batch, s signing) {
	c.fail(b.lane)
	if c.blaming {
		return
	}
	c.blaming = true
	call, binding := b.requests[s.index].call, c.binding
	width := binding.Width(len(b.replies))
	signer, _ := frost.ChildOf(curve.Encoded(call.Key), call.Path) // a key that is no point has no verification shares
	req := frost.Request{
		Key: signer.Key, Tweak: signer.Tweak, Message: call.Message, MessageHash: call.MessageHash,
		Commitments: b.combined[s.index*width : (s.index+1)*width],
	}
	c.desk.VerificationShares(call.Key, func(byParty []curve.Eighth) {
		if byParty == nil {
			c.blaming = false
			return
		}
		var signers, bad []uint8
		var own []frost.Commitment
		var verification []curve.Eighth
		for i, m := range b.lane.members {
			signers, own = append(signers, uint8(m.peer.Party)), append(own, b.nonces.commitments[i][s.index])
			verification = append(verification, byParty[m.peer.Party-1])
		}
		var err error
		c.host.Work(host.Sign, func() { bad, _, err = binding.Blame(signers, req, own, verification, s.shares) }, func() {
			c.blaming = false
			for _, p := range bad {
				c.convict(ident.Party(p), "it sent a share that fails its check")
			}
			if err == nil && len(bad) == 0 {
				c.convict(ident.Party(signers[0]), "it sent a wrong group commitment or key with good shares")
			}
		})
	})
}
