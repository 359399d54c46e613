package lane

import (
	"time"

	"keelway.example/oncesig/internal/safety"
)

// activeFor is how long after a spend a lane counts as carrying traffic.
const activeFor = 2 * time.Second

// Urgency ranks a lane's need for nonces.
type Urgency uint8

// The urgencies, in rising order.
const (
	Stocked  Urgency = iota
	Low              // idle, and under its target or what coordinators ask for
	Ebbing           // carrying traffic, and under its target
	Wanted           // idle, and a coordinator has no block of it
	Draining         // carrying traffic, with little left to lease
	Starving         // carrying traffic, and a coordinator waits for a lease
)

// Need is a lane's shortfall.
type Need struct {
	Lane    *Lane
	Urgency Urgency
	Pairs   int
	Active  bool // it carries traffic
	Resting bool // it is idle, and a member keeps failing
	First   bool // it is the lane that is stocked before all others
}

// Needs yields the lanes that are short of a target number of pairs, counting
// those on their way.
func (ls *Lanes) Needs(target int) func(yield func(Need) bool) {
	return func(yield func(Need) bool) {
		now := ls.Host.Now()
		for l := range ls.all {
			if need := ls.need(l, target, now); need.Urgency != Stocked && !l.circle.dormant && !yield(need) {
				return
			}
		}
	}
}

func (ls *Lanes) need(l *Lane, target int, now time.Duration) Need {
	shelved := len(l.shelf)*l.BlockSize() + l.coming
	// Leases may take most of the target, but some stock always stays at hand.
	short := max(target-l.stock-l.coming, target/4-shelved)
	waiting, bare := -shelved, -shelved // pairs owed to all leases, and as first blocks
	for _, held := range l.leases {
		owed := ls.owed(l, held)
		if waiting += owed * l.BlockSize(); len(held.blocks) == 0 {
			bare += min(owed, 1) * l.BlockSize()
		}
	}
	active := l.usedAt != 0 && now-l.usedAt < activeFor
	resting := !active && now < l.circle.stockAt
	if resting {
		short = 0
	}
	need := Need{Lane: l, Active: active, Resting: resting, First: l.circle == ls.circles[0], Pairs: max(short, waiting)}
	switch {
	case waiting > 0 && active:
		need.Urgency = Starving
	case active && shelved < max(target/8, 1):
		need.Urgency = Draining
	case bare > 0:
		need.Urgency = Wanted
	case short > 0 && active:
		need.Urgency = Ebbing
	case need.Pairs > 0:
		need.Urgency = Low
	}
	return need
}

// Resting reports whether some lane is left understocked because a member keeps failing.
func (ls *Lanes) Resting() bool {
	for l := range ls.all {
		if ls.Host.Now() < l.circle.stockAt {
			return true
		}
	}
	return false
}

// Mint returns the nonces of a block that is born in the lane.
func (ls *Lanes) Mint(l *Lane) *safety.Block { return ls.Incarnation.NewBlock(l.seat, l.BlockSize()) }

// Expect notes that pairs are on their way to the lane. The returned function
// takes the blocks that arrive, or none, and must be called once.
func (ls *Lanes) Expect(l *Lane, pairs int) func([]*Block) {
	l.coming += pairs
	return func(blocks []*Block) {
		l.coming -= pairs
		for _, b := range blocks {
			ls.count(l, b.left)
			if l.Ended() {
				ls.retire(l, b)
			} else {
				l.shelf = append(l.shelf, b)
			}
		}
		ls.serve(l)
	}
}
