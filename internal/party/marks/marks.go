// Package marks is how a party witnesses job stores (rule 40). It keeps the marks that gateways show it, and
// answers each with those of that store that are new to it. It compares none, and never reads a store.
//
// Marks are signed state (rule 27). A party fetches its peers' and its twins' every second, and answers
// no gateway until it has had the lists of t-1 peers, and of any twin that is linked by then. One that has never heard of a mark or a gateway sends nothing.
//
// The files, in a party's data directory, are written through its log, so that marks share the syncs of claims and signatures:
//
//   - journal/marks/RUN-NUMBER (version 1): the list. If lost or damaged: fetched from the peers.
package marks

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const (
	// period is how often peers are asked.
	period = time.Second
	// Marks wait so long for another writer's commit. A question waits lateDisk for its marks to be synced, and then has two replies.
	shareFor, lateDisk = 5 * time.Millisecond, 20 * time.Millisecond
	// maxChecks is how many of one peer's messages may have their signatures checked at once.
	maxChecks = 16
	// maxWaiting is how many of one coordinator's questions may wait for the peers or the disk.
	maxWaiting = 64
)

// Config is what a keeper is built from.
type Config struct {
	Host      host.Host
	Log       *wal.Log
	Box       *seal.Box
	Self      ident.Peer
	Threshold int
	// Serving reports whether the party answers for its cell. A new cell or epoch that lacks the keys may lack the marks.
	Serving func() bool
}

// Keeper is a party's list of marks. Its methods are steps.
type Keeper struct {
	Config
	files
	list   list
	writer *wal.Writer
	saved  uint64 // the place up to which the list is durable
	awake  bool
	tendAt time.Duration
	links  []*link
	// lacks has an entry for each peer whose whole list it has had: the stores for whose marks it has had no room.
	lacks    map[ident.Party]stores
	informed bool

	sharing, awaiting bool // a timer is set for shareFor, or for lateDisk
}

// stores is a set that may have too many.
type stores uint64

func setOf(s mark.Store) stores { return 1 << (s[0] % 64) }

type link struct {
	ident.Peer
	checks  int
	fetched uint64      // of a party, the place up to which its list has been taken
	dropped stores      // of which some marks up to there did not fit
	whole   bool        // its list has been read to the end
	opened  *mark.Store // whose password a coordinator has last given
	waiting []question
}

// question is a gateway's, whose marks are in the list up to a place.
type question struct {
	*wire.ShowMarks
	place    uint64
	lateAt   time.Duration
	answered bool // but not as synced
}

// Open reads the list. It blocks.
func Open(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, list: newList(), lacks: map[ident.Party]stores{}}
	k.writer = k.Log.Join(wal.Owner{Dir: dir, Take: k.takeUnsaved, Changed: k.save, Overwritten: func(string) {}})
	k.read()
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
	k.inform()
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
		k.give(from, m)
	case *wire.MarkCopy:
		k.copy(k.links[i], m)
	}
	return true
}

func (k *Keeper) show(l *link, m *wire.ShowMarks) {
	switch {
	case l.IsParty() || !k.Serving():
		k.refuse(l, m)
	case l.opened != nil && *l.opened == m.Store:
		k.keep(l, m)
	case l.checks >= maxChecks:
		k.refuse(l, m)
	default:
		k.open(l, m)
	}
}

func (k *Keeper) refuse(l *link, m *wire.ShowMarks) {
	k.Host.Send(l.Peer, &wire.MarksKept{Ticket: m.Ticket, Keeping: wire.MarksRefused})
}

// open checks a gateway's password. A client keeps its store's key from the coordinator, so its marks come with none.
func (k *Keeper) open(l *link, m *wire.ShowMarks) {
	opens, relayed := false, m.Password == mark.Password{}
	l.checks++
	k.Host.Work(host.Brief, func() {
		if relayed {
			opens = !slices.ContainsFunc(m.Marks, func(s mark.Signed) bool { return !s.Writer.OfClient() || !m.Store.Made(&s) })
		} else {
			opens = m.Store.Opens(k.Self, &m.Password)
		}
	}, func() {
		if l.checks--; !opens {
			k.refuse(l, m)
			return
		}
		if !relayed {
			l.opened = new(m.Store)
		}
		k.keep(l, m)
	})
}

// keep believes marks that have been checked, or are from one who could sign any.
func (k *Keeper) keep(l *link, m *wire.ShowMarks) {
	k.wake()
	kept := true
	for _, s := range m.Marks {
		kept = k.list.add(entry{KeptMark: wire.KeptMark{Store: m.Store, Account: wire.MarkAccount{Coordinator: l.Coordinator}, Signed: s}}) && kept
	}
	k.acknowledge(l, m, kept)
}

func (k *Keeper) acknowledge(l *link, m *wire.ShowMarks, kept bool) {
	if k.save(); !kept { // the gateway's next mark may then name some, and fit
		k.Host.Send(l.Peer, k.reply(m, wire.MarksOverflow))
		return
	}
	l.waiting = append(l.waiting[max(0, len(l.waiting)+1-maxWaiting):], question{ShowMarks: m, place: k.list.last, lateAt: k.Host.Now() + lateDisk})
	k.answer(l)
}

// level reports whether the list has all of a store's marks that t-1 peers had.
func (k *Keeper) level(store mark.Store) bool {
	peers := 0
	for _, lacking := range k.lacks {
		if lacking&setOf(store) == 0 {
			peers++
		}
	}
	return peers >= k.Threshold-1
}

func (k *Keeper) reply(to *wire.ShowMarks, keeping wire.Keeping) *wire.MarksKept {
	news := k.list.stores[to.Store].since(to.After)
	reply := &wire.MarksKept{Ticket: to.Ticket, Keeping: keeping, Marks: make([]mark.Tagged, len(news)), Upto: k.list.last}
	for i, e := range news {
		reply.Marks[i] = e.Tagged
	}
	return reply
}

// answer does not wait for a late disk, so that the coordinator can do without it.
func (k *Keeper) answer(l *link) {
	if !k.informed {
		return
	}
	left := l.waiting[:0]
	for _, q := range l.waiting {
		synced := q.place <= k.saved
		switch {
		case !k.level(q.Store):
			k.Host.Send(l.Peer, k.reply(q.ShowMarks, wire.MarksOverflow))
			continue
		case synced:
			k.Host.Send(l.Peer, k.reply(q.ShowMarks, wire.MarksSynced))
		case !q.answered && k.Host.Now() >= q.lateAt:
			k.Host.Send(l.Peer, k.reply(q.ShowMarks, wire.MarksHeld))
			q.answered = true
		case !q.answered:
			k.once(&k.awaiting, min(q.lateAt-k.Host.Now(), lateDisk), k.answerAll)
		}
		if !synced {
			left = append(left, q)
		}
	}
	l.waiting = left
}

func (k *Keeper) answerAll() {
	for _, l := range k.links {
		k.answer(l)
	}
}

// once sets a timer, unless it is set.
func (k *Keeper) once(set *bool, wait time.Duration, do func()) {
	if !*set {
		*set = true
		k.Host.After(wait, func() {
			*set = false
			do()
		})
	}
}

// save asks for a commit of its own only if no other takes the marks.
func (k *Keeper) save() {
	if place := k.list.last; k.taken < place {
		k.once(&k.sharing, shareFor, func() {
			if k.taken < place {
				k.writer.Share(0)
			} else {
				k.save()
			}
		})
	}
}

// give answers at once, or parties that start together would wait for each other.
func (k *Keeper) give(to ident.Peer, asked *wire.FetchMarks) {
	m := wire.MarkCopy{Ticket: asked.Ticket, After: asked.After, Upto: k.list.last}
	page := k.list.order.since(asked.After)
	if m.More = len(page) > wire.MaxCopiedMarks; m.More {
		page = page[:wire.MaxCopiedMarks]
		m.Upto = page[len(page)-1].place
	}
	for _, e := range page {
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
	var news []entry
	for _, kept := range m.Marks {
		e := entry{KeptMark: kept, hearsay: l.IsParty()}
		if !l.IsParty() {
			e.Account, e.unasked = wire.MarkAccount{Coordinator: l.Coordinator, Carried: true}, m.Ticket == 0
		}
		if !k.list.has(&e) {
			news = append(news, e)
		}
	}
	if len(news) == 0 {
		k.copied(l, m)
		return
	}
	l.checks++
	k.Host.Work(host.Sign, func() {
		news = slices.DeleteFunc(news, func(e entry) bool { return !e.Store.Made(&e.Signed) })
	}, func() {
		l.checks--
		for _, e := range news {
			outdated := !l.IsParty() && len(k.list.stores[e.Store]) >= wire.MaxStoreMarks // if it does not fit
			if !k.list.catchUp(e) && !e.Writer.OfClient() && !outdated {                  // or one store could stop others, and a handover
				l.dropped |= setOf(e.Store)
			}
		}
		k.copied(l, m)
	})
}

func (k *Keeper) copied(l *link, m *wire.MarkCopy) {
	k.wake()
	k.save()
	if !l.IsParty() {
		if m.Ticket != 0 {
			k.acknowledge(l, &wire.ShowMarks{Ticket: m.Ticket}, l.dropped == 0)
		}
		l.dropped = 0
		return
	}
	if l.fetched = m.Upto; m.More {
		k.fetch(l)
		return
	}
	if l.Cell == k.Self.Cell && l.Party != k.Self.Party {
		before, heard := k.lacks[l.Party]
		if k.lacks[l.Party] = l.dropped; heard {
			k.lacks[l.Party] &= before
		}
	}
	if l.whole = true; l.dropped != 0 {
		l.fetched, l.dropped = 0, 0
	}
	k.inform()
}

// inform waits for twins too, since a new cell's peers have only what those have given them.
func (k *Keeper) inform() {
	awaited := func(l *link) bool { return l.IsParty() && l.Cell != k.Self.Cell && !l.whole }
	if !k.informed && len(k.lacks) >= k.Threshold-1 && !slices.ContainsFunc(k.links, awaited) {
		k.informed = true
		k.answerAll()
	}
}

// Unstored says why the list may lack marks that the peers have (rule 37).
func (k *Keeper) Unstored() []status.Gap {
	if k.informed || !k.awake {
		return nil
	}
	return []status.Gap{{Of: status.JobMarks, State: status.Copying, Cause: "it is still copying the marks of job stores"}}
}
