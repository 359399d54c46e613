package freezes

import (
	"cmp"
	"errors"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
)

// A party and each coordinator read each other's logs (rule 41).

const (
	// readersAtOnce is a quota of its own, so that copying crowds out no owner's call.
	readersAtOnce = 4
	// namesKept is more than a coordinator's memo has records.
	namesKept = 2 * wire.MaxFreezeNames
)

type coordinators struct {
	reader  facts.Reader
	reading map[ident.Peer]bool // by identity: those with a call under way
	covered names
	epoch   ident.ClusterID // the furthest that was known when the logs were read
}

// names has at least the last namesKept records that the log was seen to cover. Any other is fetched to find out.
type names struct{ recent, older map[string]struct{} }

func (n *names) add(record []byte) {
	if n.recent == nil || len(n.recent) == namesKept {
		n.recent, n.older = map[string]struct{}{}, n.recent
	}
	n.recent[wire.RecordName(record)] = struct{}{}
}

func (n *names) has(name string) bool {
	_, recent := n.recent[name]
	_, older := n.older[name]
	return recent || older
}

func (k *Keeper) openCoordinators() {
	k.reading, k.epoch = map[ident.Peer]bool{}, k.cfg.Cluster.ID
	k.reader = facts.Reader{
		Host: k.cfg.Host, Has: k.covered.has, Take: k.takeKnown, Hurried: true,
		MayCopy: func() bool { return k.levelPeers >= k.cfg.Cluster.Threshold-1 }, // which most likely have the records
		Passed:  func(peer ident.Peer, place ident.Edition) { *k.cursor(peer), k.unsaved = place, true },
	}
}

var errUnread = errors.New("it is copying the freezes that this coordinator has kept")

// Unread is nil once the party has had all of a coordinator's log, as it was at some time since their link came up.
func (k *Keeper) Unread(coordinator ident.Peer) error {
	if k.followEpochs(); k.reader.Level(coordinator) {
		return nil
	}
	return cmp.Or(k.unwritable(), k.unsure(), errUnread)
}

// Level reports whether the party has all that its peers and a coordinator could give it.
func (k *Keeper) Level(coordinator ident.Peer) bool {
	return k.levelWithPeers() && k.Unread(coordinator) == nil
}

// takeKnown leaves out the records of an epoch that the party has not heard of, such as a rival successor.
func (k *Keeper) takeKnown(records [][]byte, done func(error)) {
	k.take(slices.DeleteFunc(slices.Clone(records), func(encoded []byte) bool {
		var r freeze.Record
		return codec.Decode(encoded, r.Fields) == nil && k.cfg.Latest().Find(r.Epoch) == nil
	}), done)
}

// followEpochs fetches those once it has.
func (k *Keeper) followEpochs() {
	if id := k.cfg.Latest().Cluster().ID; id != k.epoch {
		k.epoch = id
		k.cursors = slices.DeleteFunc(k.cursors, func(c cursor) bool { return !c.party.IsParty() })
		k.reader.Restart()
	}
}

// serveReader lets a coordinator copy the records. Each has one call at a time.
func (k *Keeper) serveReader(from ident.Peer, m *wire.FreezeCall) {
	send := replier(func(r wire.FreezeReply) {
		r.Ticket = m.Ticket
		k.cfg.Host.Send(from, &r)
	})
	if k.reading[from.Identity()] || len(k.reading) == readersAtOnce || m.Cost() > wire.FreezeQuota {
		send.refuse(wire.FreezeLater, errors.New("it is overloaded"))
		return
	}
	k.reading[from.Identity()] = true
	reply := replier(func(r wire.FreezeReply) {
		delete(k.reading, from.Identity())
		send(r)
	})
	switch {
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
