package requests

import (
	"sort"
	"time"

	"keelway.example/oncesig/internal/host"
)

// The batches of one beat are released together, so their sums come back together. If the first to come took the
// beat's commit, all the others would wait for the next. So they wait for the last, which is thus never delayed.
const (
	// gatherFor is how long they do while the log has a commit to spare.
	gatherFor = 1500 * time.Microsecond
	// sameBeat is how far apart the releases of one beat may be.
	sameBeat = host.Phase / 8
)

// gathering is the sums that wait for others before they are synced.
type gathering struct {
	open   bool
	timed  bool   // a timer is set
	number uint64 // of gatherings that have ended
}

// gather notes that sums have come which may wait.
func (b *Book) gather() {
	g := &b.gathering
	g.open = true
	if g.timed || !b.expectsSums() {
		return
	}
	g.timed = true
	number := g.number
	b.Host.After(gatherFor, func() {
		if g.number == number {
			g.timed = false
			b.Store.SyncWhenSpare()
		}
	})
}

// proceed ends the gathering, if it has nothing more to wait for.
func (b *Book) proceed() {
	g := &b.gathering
	if g.open && !b.expectsSums() {
		*g = gathering{number: g.number + 1}
		b.Store.Sync()
	}
}

// expectsSums reports whether some batch lacks its sums that was released with the last to get any.
func (b *Book) expectsSums() bool {
	u := &b.unpaid
	first := sort.Search(len(u.order), func(i int) bool { return u.order[i].at > u.lastPaid-sameBeat })
	for _, r := range u.order[first:] {
		if r.at >= u.lastPaid+sameBeat {
			break
		}
		if u.byID[r.id] != nil {
			return true
		}
	}
	return false
}
