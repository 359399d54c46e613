package handover

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/protocol/wire"
)

// endorsers counts the old parties that have signed the estate.
func (p *pass) endorsers() int {
	return len(slices.DeleteFunc(slices.Clone(p.closing.Left), func(e dkg.Endorsement) bool { return e == dkg.Endorsement{} }))
}

// vet shows the old parties the policy of each new party, from the i-th on, without which they sign no estate.
// They go one at a time, since each may take megabytes.
func (p *pass) vet(i int) {
	if i == len(p.receivers) {
		p.again("the old parties are checking the new policies, and that the new parties have every freeze")
		return
	}
	query := func(t wire.Ticket, _ ident.Peer) wire.Message {
		return &wire.HeldQuery{Ticket: t, Revision: p.successor.Revision, Policy: true}
	}
	p.askAll(p.receivers[i:i+1], query, p.again, func(own []*wire.HandoverReply) {
		show := func(t wire.Ticket, _ ident.Peer) wire.Message {
			return &wire.Vet{Ticket: t, Successor: p.text, Party: p.receivers[i].Party, Policy: own[0].Policy}
		}
		p.ask(p.agreeing, show, func(replies []*wire.HandoverReply) {
			var passed []ident.Peer
			var trouble string
			for j, r := range replies {
				if why := refusal("old", p.agreeing[j], r); why != "" {
					trouble = why
				} else {
					passed = append(passed, p.agreeing[j])
				}
			}
			if p.agreeing = passed; len(passed) < p.old.Threshold {
				p.again(trouble)
				return
			}
			p.vet(i + 1)
		})
	})
}
