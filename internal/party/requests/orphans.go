package requests

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Package names says what members tell each other about orphans. This file says when.
const (
	// askEvery is the pause between two rounds of questions about one orphan.
	askEvery = 2 * time.Second
	// hurry takes the place of that and of sumsLife when the stamp or the party is about to
	// close. It is longer than a sound request takes to be published.
	hurry = 300 * time.Millisecond
	// Each tick looks at this many orphans.
	orphansPerTick = 2048
	// It asks about this many at most: some 5,000, 500 and 40 a second. Each costs every member a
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

// Hurry has every share rebuilt as soon as its result is overdue, since the party is about to stop.
func (b *Book) Hurry() { b.orphans.hurried = true }

// Orphan is [names.Stamp.Orphan] for every stamp.
func (b *Book) Orphan(by time.Duration, test func(others []ident.Peer) bool) bool {
	return slices.ContainsFunc(b.order, func(s *stamp) bool { return s.Orphan(by, test) })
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
		if waited := now - e.AskedAt(); waited < hurry || (waited < askEvery || asked >= pace) && !b.hurried(e.Stamp.ID()) {
			continue
		}
		// With a member away nothing can be rebuilt, but another may have the result, or lack a share.
		others, look := e.Others(), e.Look(now)
		b.tell(look, slices.DeleteFunc(others, func(p ident.Peer) bool { return !b.Alive(p) })...)
		asked++
	}
	b.post()
}

// seek asks at once about a share whose result a lookup has waited for, since its caller may
// have gone. It returns when a lookup had that done, or zero.
func (b *Book) seek(e *names.Entry) time.Duration {
	others := e.Others()
	if b.Strained() || b.orphans.verifying >= maxVerifying || slices.ContainsFunc(others, func(p ident.Peer) bool { return !b.Alive(p) }) {
		return 0
	}
	begin, since := e.Seek(b.Host.Now())
	if begin {
		b.tell(e.Look(since), others...)
		b.post()
	}
	return since
}

// Orphans takes another party's words.
func (b *Book) Orphans(from ident.Peer, m *wire.Orphans) {
	var asked []*wire.Orphan
	var queries []results.Query
	for i := range m.List {
		o := &m.List[i]
		s, name := b.seat(o.Stamp), b.Checker.Name(o.Name)
		var answer *wire.Orphan
		stored := s == nil
		if o.Word > wire.Fence {
			b.hear(from, s, name, o)
			continue
		} else if s != nil {
			answer, stored = s.Asked(from, name, o)
		}
		query := results.Query{Stamp: o.Stamp, Name: name, Bare: true}
		if answer != nil {
			b.tell(*answer, from)
		} else if recent := b.Store.Recent(query); stored && recent != nil {
			b.tell(signed(*o, recent), from)
		} else if stored {
			asked, queries = append(asked, o), append(queries, query)
		}
	}
	if b.post(); len(queries) == 0 {
		return
	}
	b.read(from, queries, func(found []*results.Record) {
		for j, o := range asked {
			if !queries[j].Unread {
				b.tell(signed(*o, found[j]), from)
			}
		}
		b.post()
	})
}

// signed answers a question from a name's result, if it has one. Only one who knows R is told the rest.
func signed(o wire.Orphan, stored *results.Record) wire.Orphan {
	if o.Word, o.Value = wire.Lacks, (frost.Share{}); stored != nil && curve.Encoded(stored.Result.Signature[:]) == o.R {
		o.Word, o.Value = wire.Signed, frost.Share(stored.Result.Signature[len(o.R):])
	}
	return o
}

func (b *Book) hear(from ident.Peer, s *names.Stamp, name results.Name, o *wire.Orphan) {
	if s == nil {
		return
	}
	if o.Word == wire.Stopped {
		b.hearsay.add(from.Party, stampedName{o.Stamp, name})
		return
	}
	e, signature := s.Heard(from, name, o)
	if e == nil {
		return
	}
	if signature == nil {
		b.tell(e.Say(wire.Fence, frost.Share{}), e.Others()...)
		return
	}
	class, others, news := host.Background, e.Others(), e.Say(wire.Signed, frost.Share(signature[len(o.R):]))
	if b.hurried(o.Stamp) {
		class = host.Sign
	}
	b.orphans.verifying++
	b.verify(class, e.Request.Key, e.Request.Path, e.Request.Message, *signature, func(valid bool) {
		if e.Weighed(); valid {
			e.Verified(*signature)
		}
		if valid && o.Word == wire.Fenced { // so that they need not ask a party that may have stopped by then
			b.tell(news, others...)
		}
		if b.orphans.verifying--; b.orphans.verifying == 0 {
			b.post()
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
