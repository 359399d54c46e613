package capture

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

type ticketKey struct {
	coordinator ident.Peer
	ticket      wire.Ticket
}

// batch is one spend, with the shares that answered it. A dishonest coordinator
// may send different spends under one ticket.
type batch struct {
	key      ticketKey
	encoded  []byte // without tags, so that all members' copies are equal
	blocks   []ident.Block
	offset   int
	count    int
	sentTo   []Process
	silent   []Process // sent it, and no answer seen
	releases []*release
}

// size allows for the shares that will be attached.
func (b *batch) size() int { return len(b.encoded) + len(b.blocks)*(b.count*40+400) }

func (b *batch) heard(from Process) {
	b.silent = slices.DeleteFunc(b.silent, func(p Process) bool { return p == from })
}

func (b *batch) decode() *wire.Spend {
	m, err := wire.Decode(b.encoded)
	if spend, ok := m.(*wire.Spend); ok && err == nil {
		return spend
	}
	return &wire.Spend{} // past a limit of the wire format, so no party read it
}

// inputs returns what item i's shares are made from.
func inputs(cfg *Config, m *wire.Spend, i int) (in solver.Inputs, ok bool) {
	width := cfg.Binding.Width(len(m.Blocks))
	if i >= len(m.Items) || len(m.Commitments) != width*len(m.Items) {
		return in, false
	}
	in = solver.Inputs{Binding: cfg.Binding, Key: m.Items[i].Key, Path: m.Items[i].Path, Message: m.Items[i].Message, Commitments: m.Commitments[i*width:][:width]}
	for _, b := range m.Blocks {
		in.Signers = in.Signers.With(b.Party)
	}
	return in, true
}

// queue is a list of batches, oldest first.
type queue struct {
	batches []*batch
	bytes   int
}

// push adds b, and hands the oldest batches to evict while there are too many.
func (q *queue) push(b *batch, limit int, evict func(*batch)) {
	q.batches, q.bytes = append(q.batches, b), q.bytes+b.size()
	for q.bytes > limit && len(q.batches) > 1 {
		old := q.batches[0]
		q.batches[0] = nil
		q.batches, q.bytes = q.batches[1:], q.bytes-old.size()
		evict(old)
	}
}

type window struct {
	limit                       int
	byTicket                    map[ticketKey][]*batch
	recent, suspect, unanswered queue
}

var encodings = sync.Pool{New: func() any { return new([]byte) }}

func (c *Capture) spend(from ident.Peer, to Process, m *wire.Spend) {
	bare := *m
	bare.Tags = nil
	room, _ := encodings.Get().(*[]byte)
	defer encodings.Put(room)
	*room = wire.Append((*room)[:0], &bare)

	c.mu.Lock()
	defer c.mu.Unlock()
	w, key := &c.window, ticketKey{from, m.Ticket}
	at := slices.IndexFunc(w.byTicket[key], func(b *batch) bool { return bytes.Equal(b.encoded, *room) })
	if at >= 0 {
		b := w.byTicket[key][at]
		b.sentTo, b.silent = append(b.sentTo, to), append(b.silent, to)
		return
	}
	b := &batch{key: key, encoded: bytes.Clone(*room), blocks: slices.Clone(m.Blocks), offset: int(m.Offset), count: len(m.Items)}
	b.sentTo, b.silent = append(make([]Process, 0, len(m.Blocks)), to), append(make([]Process, 0, len(m.Blocks)), to)
	w.byTicket[key] = append(w.byTicket[key], b)
	w.recent.push(b, w.limit, w.retire)
}

func (w *window) retire(b *batch) {
	switch {
	case slices.ContainsFunc(b.releases, func(r *release) bool { return r.block != nil && r.block.suspect }):
		w.suspect.push(b, w.limit, w.forget)
	case len(b.silent) > 0:
		w.unanswered.push(b, w.limit, w.forget)
	default:
		w.forget(b)
	}
}

func (w *window) forget(b *batch) {
	w.byTicket[b.key] = slices.DeleteFunc(w.byTicket[b.key], func(o *batch) bool { return o == b })
	if len(w.byTicket[b.key]) == 0 {
		delete(w.byTicket, b.key)
	}
}

// answer attaches r to its batch. It reports whether the party was sent any
// batch under this ticket, and which of them name the nonces that r names.
func (w *window) answer(key ticketKey, r *release) (asked bool, fitting []*batch) {
	for _, b := range w.byTicket[key] {
		if !slices.Contains(b.sentTo, r.from) {
			continue
		}
		asked = true
		if b.offset == r.offset && slices.Contains(b.blocks, r.name) {
			fitting = append(fitting, b)
		}
	}
	if len(fitting) > 0 && len(r.items) == len(r.shares) {
		b := fitting[max(0, slices.IndexFunc(fitting, func(b *batch) bool { return slices.Contains(b.silent, r.from) }))]
		b.heard(r.from)
		b.releases = append(b.releases, r)
	}
	return asked, fitting
}

func (w *window) all() iter.Seq[*batch] {
	return slices.Values(slices.Concat(w.suspect.batches, w.unanswered.batches, w.recent.batches))
}
