package requests

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Package names says what an orphan is. This file says when its signer asks for its result.
const (
	// askEvery is the pause between two questions about one orphan.
	askEvery = 2 * time.Second
	// hurry takes the place of that and of sumsLife when the stamp or the party is about to
	// close. It is longer than a sound request takes to be published.
	hurry = 300 * time.Millisecond
	// Each tick looks at this many orphans.
	orphansPerTick = 2048
	// It asks about this many at most: some 5,000, 500 and 40 a second. Each may cost a
	// verification, and orphans come just when the parties that are left have no time to spare.
	hurriedPace, usualPace, strainedPace = wire.MaxOrphans, 24, 2
	// maxVerifying bounds the signatures that wait for a core. None is asked for meanwhile.
	maxVerifying = 4 * wire.MaxOrphans
)

// orphans is the shares that have had no result for some seconds.
type orphans struct {
	list      []*names.Entry // each in its turn
	verifying int
	hurried   bool
	outbox    []parcel
}

type parcel struct {
	to   ident.Peer
	list []wire.Orphan
}

// Hurry has every result asked for as soon as it is overdue, since the party is about to stop.
func (b *Book) Hurry() {
	if !b.orphans.hurried {
		for _, s := range b.order {
			b.orphans.list = append(b.orphans.list, s.Relist()...)
		}
	}
	b.orphans.hurried = true
}

func (b *Book) hurried(id ident.PanelID) bool {
	s := b.stamps[id]
	return b.orphans.hurried || s != nil && !s.Open()
}

// hurrying reports whether any stamp is hurried.
func (b *Book) hurrying() bool {
	return b.orphans.hurried || slices.ContainsFunc(b.order, func(s *stamp) bool { return !s.Open() })
}

// adopt lists the shares whose results are overdue.
func (b *Book) adopt() {
	u, now := &b.unpaid, b.Host.Now()
	for ; len(u.order) > 0 && (now-u.order[0].at > sumsLife || u.byID[u.order[0].id] == nil); u.order = u.order[1:] {
		b.abandon(u.order[0].id)
	}
	if !b.hurrying() {
		return
	}
	for _, r := range u.order {
		if batch := u.byID[r.id]; batch != nil && now-r.at > hurry {
			b.orphans.list = slices.AppendSeq(b.orphans.list, batch.Dissolve(b.hurried))
		}
	}
}

// abandon stops waiting for a batch's sums.
func (b *Book) abandon(id batchID) {
	if batch := b.unpaid.byID[id]; batch != nil {
		delete(b.unpaid.byID, id)
		b.orphans.list = slices.AppendSeq(b.orphans.list, batch.Dissolve(func(ident.PanelID) bool { return true }))
	}
}

func (b *Book) askAboutOrphans() {
	o, now, asked, pace := &b.orphans, b.Host.Now(), 0, usualPace
	if len(o.list) > 0 && b.Strained() {
		pace = strainedPace
	}
	hurrying := b.hurrying()
	for range min(len(o.list), orphansPerTick) {
		if asked == hurriedPace || asked >= pace && !hurrying || o.verifying >= maxVerifying {
			break
		}
		e := o.list[0]
		if o.list[0], o.list = nil, o.list[1:]; e.Unlist() {
			continue
		}
		o.list = append(o.list, e)
		hurried := b.hurried(e.Stamp.ID())
		if waited := now - e.QuietSince(); waited < hurry || (waited < askEvery || asked >= pace) && !hurried {
			continue
		}
		// A party that is cut off would use its turns up on nobody.
		if others := b.others(e.Stamp); len(others) < b.Cluster.Threshold-1 && !hurried || e.Spend() {
			b.tell(e.Look(now), others...)
			asked++
		}
	}
	b.post()
}

// others is the other seats of a stamp that are alive.
func (b *Book) others(s *names.Stamp) (peers []ident.Peer) {
	for i := range s.Panel.Seats {
		if peer := s.Panel.Peer(i); peer.Party != b.Self && b.Alive(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// seek asks for the result of a share that a lookup has waited for in vain, unless that has just been done.
// It returns until when the lookup may wait for the answers.
func (b *Book) seek(e *names.Entry, wait time.Duration) time.Duration {
	now := b.Host.Now()
	at, signed := e.LookedAt()
	switch {
	case at != 0 && now-at <= askEvery:
		return at + wait
	case !signed || b.Strained() || b.orphans.verifying >= maxVerifying:
		return 0
	}
	b.tell(e.Look(now), b.others(e.Stamp)...)
	return now + wait
}

// Orphans takes another party's words.
func (b *Book) Orphans(from ident.Peer, m *wire.Orphans) {
	var asked []*wire.Orphan
	var queries []results.Query
	answer := func(o *wire.Orphan, stored *results.Record) {
		if stored != nil {
			b.tell(wire.Orphan{Stamp: o.Stamp, Name: o.Name, Word: wire.Signed, Signature: stored.Result.Signature}, from)
		}
	}
	for i := range m.List {
		o := &m.List[i]
		s, query := b.seat(o.Stamp), results.Query{Stamp: o.Stamp, Name: b.Checker.Name(o.Name), Bare: true}
		switch {
		case o.Word == wire.Look:
			if recent := b.Store.Recent(query); recent != nil {
				answer(o, recent)
			} else if s == nil || s.Settled(query.Name) {
				asked, queries = append(asked, o), append(queries, query)
			}
		case s == nil:
		case o.Word == wire.Stopped:
			b.hearsay.add(from.Party, stampedName{o.Stamp, query.Name})
		default:
			b.weigh(s.Offered(from, query.Name, o.Signature), o.Signature)
		}
	}
	if b.post(); len(queries) == 0 {
		return
	}
	b.read(from, queries, func(found []*results.Record) {
		for j, o := range asked {
			answer(o, found[j])
		}
		b.post()
	})
}

// weigh stores another seat's result, if it is valid. The entry may be nil.
func (b *Book) weigh(e *names.Entry, signature frost.Signature) {
	if e == nil {
		return
	}
	class := host.Background
	if b.hurried(e.Stamp.ID()) {
		class = host.Sign
	}
	b.orphans.verifying++
	b.verify(class, e.Request.Key, e.Request.Path, e.Request.Message, signature, func(valid bool) {
		if b.orphans.verifying--; valid {
			e.Verified(signature)
		}
	})
}

// tell queues a word for the next call of post.
func (b *Book) tell(word wire.Orphan, to ...ident.Peer) {
	o := &b.orphans
	for _, peer := range to {
		i := slices.IndexFunc(o.outbox, func(p parcel) bool { return p.to == peer })
		if i < 0 {
			i, o.outbox = len(o.outbox), append(o.outbox, parcel{to: peer})
		}
		o.outbox[i].list = append(o.outbox[i].list, word)
	}
}

func (b *Book) post() {
	for _, p := range b.orphans.outbox {
		for list := range slices.Chunk(p.list, wire.MaxOrphans) {
			b.Host.Send(p.to, &wire.Orphans{List: list})
		}
	}
	b.orphans.outbox = nil
}
