// Package marks is how a party witnesses job stores (rule 40). It keeps the marks that gateways show it, and
// answers each with all that it has of that store. It compares none, and never reads a store.
//
// Marks are signed state (rule 27). A party fetches its peers' and its twins' every second, and answers
// no gateway until it has had the lists of t-1 peers. One that has never heard of a mark or a gateway sends nothing.
//
// The file, in a party's data directory:
//
//   - policies/marks (version 1): the list. If lost or damaged: fetched from the peers.
package marks

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// period is how often peers are asked, and a write that failed is tried again.
	period = time.Second
	// maxChecks is how many of one peer's messages may have their signatures checked at once.
	maxChecks = 16
	// maxWaiting is how many of one coordinator's questions may wait for the peers or the disk.
	maxWaiting = 64
)

// Config is what a keeper is built from.
type Config struct {
	Host      host.Host
	Disk      host.Disk
	Box       *seal.Box
	Self      ident.Peer
	Threshold int
	// Serving reports whether the party answers for its cell. A new cell or epoch that lacks the keys may lack the marks.
	Serving func() bool
}

// Keeper is a party's list of marks. Its methods are steps.
type Keeper struct {
	Config
	list   list
	file   file
	saved  uint64 // the place up to which the list is durable
	saving bool
	awake  bool
	tendAt time.Duration
	links  []*link
	heard  ident.PartySet // the peers whose whole lists it has had
}

type link struct {
	ident.Peer
	checks  int
	fetched uint64 // of a party, the place up to which its list has been taken
	waiting []question
}

// question is a gateway's, whose marks are in the list up to a place.
type question struct {
	*wire.ShowMarks
	place    uint64
	answered bool // but not as synced
}

// Open reads the list. It blocks.
func Open(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, list: newList(), file: file{disk: cfg.Disk, box: cfg.Box}}
	for _, e := range k.file.read() {
		k.list.add(e)
	}
	k.awake = k.list.last > 0
	return k
}

// LinkUp takes up a peer, a twin or a coordinator.
func (k *Keeper) LinkUp(peer ident.Peer) {
	k.LinkDown(peer)
	l := &link{Peer: peer}
	k.links = append(k.links, l)
	k.fetch(l)
}

// LinkDown forgets it.
func (k *Keeper) LinkDown(peer ident.Peer) {
	k.links = slices.DeleteFunc(k.links, func(l *link) bool { return l.Peer == peer })
}

// Tick must be called several times a second.
func (k *Keeper) Tick() {
	if now := k.Host.Now(); k.awake && now >= k.tendAt {
		k.tendAt = now + period
		for _, l := range k.links {
			k.fetch(l)
		}
		k.save()
	}
}

func (k *Keeper) wake() {
	if !k.awake {
		k.awake = true
		k.Tick()
	}
}

func (k *Keeper) fetch(l *link) {
	if k.awake && l.IsParty() && l.checks == 0 {
		k.Host.Send(l.Peer, &wire.FetchMarks{After: l.fetched})
	}
}

// Receive reports whether the message was about marks.
func (k *Keeper) Receive(from ident.Peer, message wire.Message) bool {
	if t := message.Type(); t < wire.TypeShowMarks || t > wire.TypeMarkCopy {
		return false
	}
	i := slices.IndexFunc(k.links, func(l *link) bool { return l.Peer == from })
	if i < 0 {
		return true
	}
	switch m := message.(type) {
	case *wire.ShowMarks:
		k.show(k.links[i], m)
	case *wire.FetchMarks:
		k.give(from, m.After)
	case *wire.MarkCopy:
		k.copy(k.links[i], m)
	}
	return true
}

func (k *Keeper) show(l *link, m *wire.ShowMarks) {
	refuse := func(why wire.Keeping) { k.Host.Send(l.Peer, &wire.MarksKept{Ticket: m.Ticket, Keeping: why}) }
	if l.IsParty() || l.checks >= maxChecks {
		refuse(wire.MarksRefused)
		return
	}
	k.wake()
	shown := make([]entry, len(m.Marks))
	for i, s := range m.Marks {
		shown[i].KeptMark = wire.KeptMark{Store: m.Store, Account: wire.MarkAccount{Coordinator: l.Coordinator}, Signed: s}
	}
	k.take(l, host.Brief, shown, func(valid, kept bool) {
		switch {
		case !valid || !k.Serving():
			refuse(wire.MarksRefused)
		case !kept: // the gateway's next mark may then name some, and fit
			k.Host.Send(l.Peer, &wire.MarksKept{Ticket: m.Ticket, Keeping: wire.MarksOverflow, Marks: k.list.stores[m.Store]})
		default:
			l.waiting = append(l.waiting[max(0, len(l.waiting)+1-maxWaiting):], question{ShowMarks: m, place: k.list.last})
			k.answer(l)
			k.save()
		}
	})
}

// take adds those of the entries that are valid, and then calls done.
func (k *Keeper) take(l *link, class host.Class, entries []entry, done func(valid, kept bool)) {
	entries = slices.DeleteFunc(entries, func(e entry) bool { return k.list.stores[e.Store].Implies(e.Mark) })
	count := len(entries)
	if count == 0 {
		done(true, true)
		return
	}
	l.checks++
	k.Host.Work(class, func() {
		entries = slices.DeleteFunc(entries, func(e entry) bool { return !e.Store.Made(&e.Signed) })
	}, func() {
		l.checks--
		kept := true
		for _, e := range entries {
			kept = k.list.add(e) && kept
		}
		done(len(entries) == count, kept)
	})
}

// answer does not wait for the disk, so that the coordinator can do without a slow one.
func (k *Keeper) answer(l *link) {
	if k.heard.Len() < k.Threshold-1 {
		return
	}
	left := l.waiting[:0]
	for _, q := range l.waiting {
		reply := wire.MarksKept{Ticket: q.Ticket, Keeping: wire.MarksSynced}
		if !q.answered {
			reply.Marks = k.list.stores[q.Store]
		}
		if q.place > k.saved {
			reply.Keeping = wire.MarksHeld
			left = append(left, question{q.ShowMarks, q.place, true})
		}
		if !q.answered || q.place <= k.saved {
			k.Host.Send(l.Peer, &reply)
		}
	}
	l.waiting = left
}

func (k *Keeper) answerAll() {
	for _, l := range k.links {
		k.answer(l)
	}
}

func (k *Keeper) save() {
	if k.saving || k.saved == k.list.last {
		return
	}
	k.saving = true
	place, write := k.list.last, k.file.saver(&k.list, k.saved)
	var err error
	k.Host.Work(host.IO, func() { err = write() }, func() {
		if k.saving = false; err == nil { // the disk reports its own failures
			k.saved = place
			k.answerAll()
			k.save()
		}
	})
}

// give answers at once, or parties that start together would wait for each other.
func (k *Keeper) give(to ident.Peer, after uint64) {
	m := wire.MarkCopy{After: after, Upto: k.list.last}
	entries := k.list.since(after)
	if m.More = len(entries) > wire.MaxCopiedMarks; m.More {
		entries = entries[:wire.MaxCopiedMarks]
		m.Upto = entries[len(entries)-1].place
	}
	for _, e := range entries {
		m.Marks = append(m.Marks, e.KeptMark)
	}
	k.Host.Send(to, &m)
	if to.IsParty() {
		k.wake()
	}
}

// copy takes a page of a party's list, or one that a coordinator has carried from an earlier epoch.
func (k *Keeper) copy(l *link, m *wire.MarkCopy) {
	if l.checks >= maxChecks || l.IsParty() && (l.checks > 0 || m.After != l.fetched) {
		return
	}
	entries := make([]entry, len(m.Marks))
	for i, kept := range m.Marks {
		if entries[i] = (entry{KeptMark: kept, hearsay: l.IsParty()}); !l.IsParty() {
			entries[i].Account = wire.MarkAccount{Coordinator: l.Coordinator, Carried: true}
		}
	}
	k.take(l, host.Sign, entries, func(_, _ bool) {
		k.wake()
		k.save()
		if l.fetched = m.Upto; m.More {
			k.fetch(l)
		} else if l.IsParty() && l.Cell == k.Self.Cell && l.Party != k.Self.Party {
			k.heard = k.heard.With(l.Party)
			k.answerAll()
		}
	})
}
