package freezes

import (
	"errors"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// remindersAtOnce is a quota of its own, so that copying crowds out no owner's call.
const remindersAtOnce = 4

// serveReminder lets a coordinator copy the records, and give them back. Each has one call at a time.
func (k *Keeper) serveReminder(from ident.Peer, m *wire.FreezeCall) {
	send := replier(func(r wire.FreezeReply) {
		r.Ticket = m.Ticket
		k.cfg.Host.Send(from, &r)
	})
	if k.reminding[from.Identity()] || len(k.reminding) == remindersAtOnce || m.Cost() > wire.FreezeQuota {
		send.refuse(wire.FreezeLater, errors.New("it is overloaded"))
		return
	}
	k.reminding[from.Identity()] = true
	reply := replier(func(r wire.FreezeReply) {
		delete(k.reminding, from.Identity())
		send(r)
	})
	switch {
	case m.Step == wire.FreezeRemind:
		k.take(m.Records, reply.with(wire.FreezeReply{}))
	case m.Step == wire.FreezeNames:
		k.give(m, func(page wire.FreezeReply) {
			for i, record := range page.Records {
				page.Records[i] = []byte(wire.RecordName(record))
			}
			reply(page)
		})
	case k.cfg.Gate() == nil: // the coordinator may have been removed
		reply.refuse(wire.FreezeLater, errNoGate)
	default:
		k.give(m, func(page wire.FreezeReply) {
			page.Records = wire.FirstFewRecords(named(page.Records, m.Records))
			reply(page)
		})
	}
}

func named(records, names [][]byte) [][]byte {
	wanted := map[string]bool{}
	for _, name := range names {
		wanted[string(name)] = true
	}
	return slices.DeleteFunc(records, func(record []byte) bool { return !wanted[wire.RecordName(record)] })
}
