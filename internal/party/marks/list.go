package marks

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const (
	// quota is the most marks in one account. A store that is no longer used leaves one or two.
	quota = 2048
	// hearsayQuota is for all of those that came from peers, since a broken one can name any account.
	hearsayQuota = 8 * quota
)

// entry is a mark, with what the party knows of it.
type entry struct {
	wire.KeptMark
	// hearsay keeps a peer from using up the quota that a coordinator has for itself.
	hearsay bool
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

// list is the marks of all stores. It drops one only for another that implies it, never to make room.
type list struct {
	stores   map[mark.Store]mark.Set
	byWriter map[writerKey]*entry
	order    []*entry // by place
	last     uint64   // place
	charged  map[account]int
	hearsay  int
}

func newList() list {
	return list{stores: map[mark.Store]mark.Set{}, byWriter: map[writerKey]*entry{}, charged: map[account]int{}}
}

// add takes a valid mark, and reports whether the list then implies it. One that
// takes another's place takes over its account, so a store that is in use never overflows.
func (l *list) add(e entry) bool {
	if l.stores[e.Store].Implies(e.Mark) {
		return true
	}
	set, dropped := l.stores[e.Store].With(e.Signed)
	if len(dropped) == 0 && (len(set) > wire.MaxStoreMarks || l.charged[e.account()] >= quota || e.hearsay && l.hearsay >= hearsayQuota) {
		return false
	}
	for _, m := range dropped {
		old := l.remove(writerKey{e.Store, m.Writer})
		e.Account, e.hearsay = old.Account, old.hearsay
	}
	l.last++
	e.place = l.last
	l.stores[e.Store], l.byWriter[writerKey{e.Store, e.Writer}], l.order = set, &e, append(l.order, &e)
	l.charge(&e, 1)
	return true
}

func (l *list) remove(key writerKey) *entry {
	e := l.byWriter[key]
	delete(l.byWriter, key)
	i := l.index(e.place)
	l.order = slices.Delete(l.order, i, i+1)
	l.charge(e, -1)
	return e
}

func (l *list) charge(e *entry, n int) {
	if l.charged[e.account()] += n; l.charged[e.account()] == 0 {
		delete(l.charged, e.account())
	}
	if e.hearsay {
		l.hearsay += n
	}
}

func (l *list) index(place uint64) int {
	i, _ := slices.BinarySearchFunc(l.order, place, func(e *entry, place uint64) int { return cmp.Compare(e.place, place) })
	return i
}

// since lists the entries after a place. They never change, but the slice does at the next add.
func (l *list) since(place uint64) []*entry { return l.order[l.index(min(place, l.last)+1):] }
