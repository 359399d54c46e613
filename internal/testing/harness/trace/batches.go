// Package trace says where a late call waited. It joins what the caller saw with the
// times at which the call's batches crossed the links, so the nodes do nothing for it.
package trace

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// maxNames bounds a log's memory, at 18 minutes of the peak. Later batches are left out.
	maxNames = 1 << 25
	// maxOpen is how many batches can still be told of their answers, in each of two generations.
	maxOpen = 1 << 14
)

// Passage is when a message left its sender, and when it reached its recipient.
type Passage struct{ Left, Arrived time.Time }

// batch holds times since the log began. Those that have not come are zero.
type batch struct {
	coordinator uint16
	lane        ident.PartySet
	shared      ident.PartySet // the members that have sent shares
	names       []uint32
	sent        time.Duration // it left the coordinator
	receipted   time.Duration // the last receipt reached a member
	answered    time.Duration // the last shares reached the coordinator
}

// Log is the batches of a run. It is safe for concurrent use, and keeps no reference to messages.
type Log struct {
	began time.Time
	seed  maphash.Seed

	mu        sync.Mutex
	batches   []*batch
	names     int
	fullAt    time.Time // zero while there is room
	open, old map[wire.Ticket]*batch
}

// NewLog returns an empty log.
func NewLog() *Log {
	return &Log{began: time.Now(), seed: maphash.MakeSeed(), open: map[wire.Ticket]*batch{}}
}

// hash is short, since a name need only be told from those that one coordinator sent at about the same time.
func (l *Log) hash(name string) uint32 { return uint32(maphash.String(l.seed, name)) }

// Observe takes a message that has crossed a link.
func (l *Log) Observe(from ident.Peer, message wire.Message, p Passage) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch m := message.(type) {
	case *wire.Spend:
		l.spend(from, m, p.Left)
	case *wire.Receipt:
		if b := l.find(m.Ticket); b != nil && m.Kind == wire.ClaimSpend {
			b.receipted = max(b.receipted, p.Arrived.Sub(l.began))
		}
	case *wire.Shares:
		if b := l.find(m.Ticket); b != nil && len(m.Shares) > 0 {
			b.shared = b.shared.With(from.Party)
			b.answered = max(b.answered, p.Arrived.Sub(l.began))
		}
	}
}

func (l *Log) find(ticket wire.Ticket) *batch { return cmp.Or(l.open[ticket], l.old[ticket]) }

func (l *Log) spend(from ident.Peer, m *wire.Spend, left time.Time) {
	if b := l.find(m.Ticket); b != nil && b.coordinator == from.Coordinator {
		b.sent = min(b.sent, left.Sub(l.began))
		return
	}
	if l.names >= maxNames {
		l.fullAt = cmp.Or(l.fullAt, left)
		return
	}
	b := &batch{coordinator: from.Coordinator, sent: left.Sub(l.began), names: make([]uint32, len(m.Items))}
	for i := range m.Items {
		b.names[i] = l.hash(m.Items[i].Name)
	}
	for _, block := range m.Blocks {
		b.lane = b.lane.With(block.Party)
	}
	if len(l.open) >= maxOpen {
		l.old = l.open
		l.open = map[wire.Ticket]*batch{}
	}
	l.open[m.Ticket] = b
	l.batches = append(l.batches, b)
	l.names += len(b.names)
}

// covers reports whether the log has all the batches up to a moment. A nil log has none.
func (l *Log) covers(t time.Time) bool { return l != nil && (l.fullAt.IsZero() || t.Before(l.fullAt)) }

// batchesOf lists the batches of each name, oldest first, with times that count from zero.
func (l *Log) batchesOf(names []string, zero time.Time) [][]batch {
	found := make([][]batch, len(names))
	if l == nil {
		return found
	}
	wanted := map[uint32][]int{}
	for i, name := range names {
		wanted[l.hash(name)] = append(wanted[l.hash(name)], i)
	}
	slices.SortFunc(l.batches, func(a, b *batch) int { return cmp.Compare(a.sent, b.sent) })
	shift := zero.Sub(l.began)
	for _, b := range l.batches {
		shifted := *b
		shifted.sent -= shift
		shifted.receipted -= shift
		shifted.answered -= shift
		for _, name := range b.names {
			for _, i := range wanted[name] {
				found[i] = append(found[i], shifted)
			}
		}
	}
	return found
}
