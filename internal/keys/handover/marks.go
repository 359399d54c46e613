package handover

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const (
	noRoomForMarks = "it takes no more marks of job stores from this coordinator; if this lasts, hand over from another"
	// mostMarks bounds the courier's memory, at the lists of seven parties that many coordinators have flooded.
	mostMarks = 1 << 18
)

// carryMarks has every new party sync the job stores' marks of some old parties, from a place in the first one's list, and those that it has (rule 40).
func (p *pass) carryMarks(old []ident.Peer, after uint64, has []wire.KeptMark, then func()) {
	switch {
	case len(has) > mostMarks:
		p.again("the old parties list too many marks of job stores")
		return
	case len(old) == 0:
		p.fitMarks(has, then)
		return
	}
	fetch := func(t wire.Ticket, _ ident.Peer) wire.Message { return &wire.FetchMarks{Ticket: t, After: after} }
	p.askAll(old[:1], fetch, p.again, func([]*wire.HandoverReply) {
		if has = append(has, p.marks.Marks...); p.marks.More {
			p.carryMarks(old, p.marks.Upto, has, then)
		} else {
			p.carryMarks(old[1:], 0, has, then)
		}
	})
}

// fitMarks delivers as many as a new party has room for. It leaves out only the largest accounts, and only those
// of coordinators that the successor has removed. So a flood costs no other store its marks, and can be ended.
func (p *pass) fitMarks(marks []wire.KeptMark, then func()) {
	type writer struct {
		mark.Store
		mark.Writer
	}
	accounts, sizes := map[writer]uint16{}, map[uint16]int{}
	for _, m := range marks {
		if _, counted := accounts[writer{m.Store, m.Writer}]; !counted && !m.Writer.OfClient() {
			accounts[writer{m.Store, m.Writer}] = m.Account.Coordinator
			sizes[m.Account.Coordinator]++
		}
	}
	for total := len(accounts); total > wire.MaxAccountMarks; {
		largest := slices.MaxFunc(slices.Sorted(maps.Keys(sizes)), func(a, b uint16) int { return cmp.Compare(sizes[a], sizes[b]) })
		if p.successor.Coordinator(largest) != nil {
			p.again(fmt.Sprintf("the job stores have %d marks, of which a successor keeps %d; to give up the %d that coordinator %d has brought, remove it from the successor's manifest",
				total, wire.MaxAccountMarks, sizes[largest], largest))
			return
		}
		total -= sizes[largest]
		delete(sizes, largest)
	}
	p.deliverMarks(slices.DeleteFunc(marks, func(m wire.KeptMark) bool {
		return !m.Writer.OfClient() && sizes[accounts[writer{m.Store, m.Writer}]] == 0
	}), then)
}

func (p *pass) deliverMarks(marks []wire.KeptMark, then func()) {
	if len(marks) == 0 {
		then()
		return
	}
	page := marks[:min(len(marks), wire.MaxCopiedMarks)]
	deliver := func(t wire.Ticket, _ ident.Peer) wire.Message { return &wire.MarkCopy{Ticket: t, Marks: page} }
	p.askAll(p.receivers, deliver, p.again, func([]*wire.HandoverReply) { p.deliverMarks(marks[len(page):], then) })
}
