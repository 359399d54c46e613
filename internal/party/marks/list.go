package marks

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const (
	quota = wire.MaxAccountMarks
	// hearsayQuota is for all of those that came from peers, since a broken one can name any account.
	hearsayQuota = 8 * quota
)

// entry is a mark, with what the party knows of it.
type entry struct {
	wire.KeptMark
	// hearsay keeps a peer from using up the quota that a coordinator has for itself.
	hearsay bool
	// unasked is carried outside a handover. It leaves room for all that a handover brings.
	unasked bool
	place   uint64
}

type account struct {
	wire.MarkAccount
	hearsay bool
}

func (e *entry) account() account { return account{e.Account, e.hearsay} }

type writerKey struct {
	store  mark.Store
	writer mark.Writer
}

// entries are in the order of their places. They never change, but the slice does at the next add.
type entries []*entry

func (es entries) index(place uint64) int {
	i, _ := slices.BinarySearchFunc(es, place, func(e *entry, place uint64) int { return cmp.Compare(e.place, place) })
	return i
}

func (es entries) since(place uint64) entries { return es[es.index(max(place, place+1)):] }

func (es entries) without(e *entry) entries {
	i := es.index(e.place)
	return slices.Delete(es, i, i+1)
}

// list is the marks of all stores. It drops a gateway's only for another that implies it, or in [list.catchUp].
// Clients' marks share the account of no coordinator. Its oldest gives way, so that no client can stop another's jobs.
type list struct {
	order    entries
	stores   map[mark.Store]entries
	byWriter map[writerKey]*entry
	last     uint64 // place
	charged  map[account]int
	hearsay  int
}

func newList() list {
	return list{stores: map[mark.Store]entries{}, byWriter: map[writerKey]*entry{}, charged: map[account]int{}}
}

func (l *list) has(e *entry) bool {
	kept := l.byWriter[writerKey{e.Store, e.Writer}]
	return kept != nil && kept.Reaches(e.Mark)
}

// add takes a valid mark, and reports whether the list then implies it. One that
// takes another's place takes over its account, so a store that is in use never overflows.
func (l *list) add(e entry) bool {
	if l.has(&e) {
		return true
	}
	replaces := false
	for _, m := range append([]mark.Mark{e.Mark}, e.Found...) {
		if old := l.byWriter[writerKey{e.Store, m.Writer}]; old != nil && m.Reaches(old.Mark) && m.Writer.OfClient() == e.Writer.OfClient() {
			l.remove(old)
			e.Account, e.hearsay, replaces = old.Account, old.hearsay, true
		}
	}
	if e.Writer.OfClient() {
		if l.charged[account{}] >= quota && e.hearsay { // or full parties would pass their oldest round for ever
			return true
		}
		if l.charged[account{}] >= quota {
			l.remove(l.order[slices.IndexFunc(l.order, func(old *entry) bool { return old.account() == account{} })])
		}
		e.Account, e.hearsay = wire.MarkAccount{}, false
	}
	room := quota
	if e.Account.Carried && !e.unasked {
		room = 2 * quota
	}
	if !replaces && (len(l.stores[e.Store]) >= wire.MaxStoreMarks || l.charged[e.account()] >= room || e.hearsay && l.hearsay >= hearsayQuota) {
		return false
	}
	l.last++
	e.place = l.last
	l.stores[e.Store], l.byWriter[writerKey{e.Store, e.Writer}], l.order = append(l.stores[e.Store], &e), &e, append(l.order, &e)
	l.charge(&e, 1)
	return true
}

// catchUp is add for a mark from another party. One that has been away has marks which are implied by others that it will
// never see, so a full store's oldest gives way to a later one. Only the store's key can sign for a time.
func (l *list) catchUp(e entry) bool {
	if l.add(e) {
		return true
	}
	if len(l.stores[e.Store]) < wire.MaxStoreMarks {
		return false
	}
	oldest := slices.MinFunc(l.stores[e.Store], func(a, b *entry) int { return cmp.Compare(a.Time, b.Time) })
	if oldest.Time >= e.Time {
		return false
	}
	l.remove(oldest)
	e.Account, e.hearsay = oldest.Account, oldest.hearsay
	return l.add(e)
}

func (l *list) remove(e *entry) {
	delete(l.byWriter, writerKey{e.Store, e.Writer})
	if l.order, l.stores[e.Store] = l.order.without(e), l.stores[e.Store].without(e); len(l.stores[e.Store]) == 0 {
		delete(l.stores, e.Store)
	}
	l.charge(e, -1)
}

func (l *list) charge(e *entry, n int) {
	if l.charged[e.account()] += n; l.charged[e.account()] == 0 {
		delete(l.charged, e.account())
	}
	if e.hearsay {
		l.hearsay += n
	}
}
