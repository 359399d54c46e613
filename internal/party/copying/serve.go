package copying

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// serving is the work that one peer causes: its latest question, and one answer under way (rule 33).
type serving struct {
	asker    ident.Peer
	question wire.Message // nil if none waits
	busy     bool
}

// serve answers a peer's question, once the store knows what it has. A party whose read fails says nothing.
func (c *Copier) serve(party ident.Party) {
	s := &c.serving[party]
	if s.question == nil || s.busy || !c.Store.Counted() || !c.Trusts(s.asker) {
		return
	}
	asker := s.asker
	question := s.question
	s.question = nil
	s.busy = true
	reply := func(m wire.Message) {
		if m != nil {
			c.Host.Send(asker, m)
		}
		s.busy = false
		c.serve(party)
	}
	c.paced(func() {
		if !c.Store.Counted() {
			reply(nil)
			return
		}
		switch m := question.(type) {
		case *wire.ListStamps:
			c.Store.List(party, m, func(list *wire.StampList) {
				if list == nil {
					reply(nil)
					return
				}
				list.Ticket = m.Ticket
				c.charge(time.Duration(1+len(list.Stamps)) * rowTime)
				reply(list)
			})
		case *wire.FetchRows:
			c.recall([]ident.PanelID{m.Stamp}, func() { c.readRows(party, m, reply) }, func() { reply(nil) })
		}
	})
}

func (c *Copier) readRows(party ident.Party, m *wire.FetchRows, reply func(wire.Message)) {
	own := c.Store.Describe(party, m.Stamp)
	answer := &wire.Copy{Ticket: m.Ticket, Stamp: m.Stamp, Age: own.Age}
	if own.Summary == m.Have {
		reply(answer)
		return
	}
	marker := c.Store.Marker()
	visit := func(r wire.Row) {
		if m.Slices <= 1 || marker.Mark(party, r)%uint64(m.Slices) == uint64(m.Slice) {
			answer.Rows = append(answer.Rows, r)
		}
	}
	c.Store.Read(m.Stamp, m.From, int(min(max(m.Most, leastRows), mostRows)), visit, func(read results.Stretch) {
		c.charge(time.Duration(read.Rows)*ownRead + time.Duration(len(answer.Rows))*(rowTime-ownRead))
		if read.Err != nil {
			reply(nil)
			return
		}
		answer.Next = read.Next
		answer.More = read.More
		reply(answer)
	})
}
