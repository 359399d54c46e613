package handover

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// carryMarks has every new party sync the job stores' marks of some old parties, from a place in the first one's list (rule 40).
func (p *pass) carryMarks(old []ident.Peer, after uint64, then func()) {
	if len(old) == 0 {
		then()
		return
	}
	fetch := func(t wire.Ticket, _ ident.Peer) wire.Message { return &wire.FetchMarks{Ticket: t, After: after} }
	p.askAll(old[:1], fetch, p.again, func([]*wire.HandoverReply) {
		page := p.marks
		next := func([]*wire.HandoverReply) {
			if page.More {
				p.carryMarks(old, page.Upto, then)
			} else {
				p.carryMarks(old[1:], 0, then)
			}
		}
		if len(page.Marks) == 0 {
			next(nil)
			return
		}
		deliver := func(t wire.Ticket, _ ident.Peer) wire.Message { return &wire.MarkCopy{Ticket: t, Marks: page.Marks} }
		p.askAll(p.receivers, deliver, p.again, next)
	})
}
