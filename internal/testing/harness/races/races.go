// Package races provokes the races that witnesses exist to decide, and counts
// those that were run. A run in which nobody raced says nothing about witnesses.
package races

import (
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// Result counts races.
type Result struct {
	// Draws claimed stored nonces that another run of the party had claimed.
	Draws        int `json:"rival_draws"`
	DrawsRefused int `json:"rival_draws_refused"`
	// Batches named a commitment that a batch for the other memory clone named too.
	Batches        int `json:"rival_batches"`
	BatchesRefused int `json:"rival_batches_refused"`
}

// Tracker is safe for concurrent use, and keeps no reference to messages.
type Tracker struct {
	clones map[ident.Party]workload.Nodes // the coordinators that each one's second copy serves

	mu      sync.Mutex
	result  Result
	claims  map[stored]ident.Peer
	draws   map[wire.Ticket][]int // the contested spans of each that awaits a refusal
	refused map[ident.Peer]bool
	blocks  map[ident.Block]*block
	rivals  map[wire.Ticket]bool // true once refused
}

type stored struct {
	panel ident.PanelID
	first ident.Block
}

// block is a cloned party's.
type block struct {
	first   [2]*frost.Commitment // as each copy published it
	batches []batch
}

type batch struct {
	ticket     wire.Ticket
	copy       int
	start, end uint32
}

// New returns a tracker, or nil if no fault of the workload can cause a race.
func New(w *workload.Workload) *Tracker {
	t := &Tracker{
		clones: map[ident.Party]workload.Nodes{}, claims: map[stored]ident.Peer{}, draws: map[wire.Ticket][]int{},
		refused: map[ident.Peer]bool{}, blocks: map[ident.Block]*block{}, rivals: map[wire.Ticket]bool{},
	}
	possible := false
	for _, f := range w.Faults {
		possible = possible || f.Do == workload.Restore || f.Do == workload.Fork || f.Do == workload.Clone
		for _, n := range f.On {
			if f.Do == workload.Clone {
				t.clones[ident.Party(n.Number)] = f.Serves
			}
		}
	}
	if !possible {
		return nil
	}
	return t
}

// Cloned reports whether a party has memory clones at some time, so that Sent needs its leases.
func (t *Tracker) Cloned(party ident.Party) bool { return t != nil && t.clones[party] != nil }

// Copy tells which memory clone of a party talks to a peer: 0 for the first, or if there is none.
func (t *Tracker) Copy(party, peer ident.Peer) int {
	if t != nil && !peer.IsParty() && t.clones[party.Party].Has(workload.CoordinatorNode(peer.Coordinator)) {
		return 1
	}
	return 0
}

// Sent takes a message as it leaves its sender.
func (t *Tracker) Sent(from, to ident.Peer, message wire.Message) {
	if _, draws := message.(*wire.Withdrawal); !draws && len(t.clones) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch m := message.(type) {
	case *wire.Withdrawal:
		t.withdrawal(from, m)
	case *wire.Leased:
		if t.clones[from.Party] != nil && len(m.Commitments) > 0 {
			if t.blocks[m.Block] == nil {
				t.blocks[m.Block] = &block{}
			}
			t.blocks[m.Block].first[t.Copy(from, to)] = new(m.Commitments[0])
		}
	case *wire.Spend:
		t.spend(from, m)
	case *wire.Shares:
		if refused, rival := t.rivals[m.Ticket]; rival && !refused && m.Fault == wire.FaultNonces && t.clones[from.Party] == nil {
			t.rivals[m.Ticket] = true
			t.result.BatchesRefused++
		}
	}
}

func (t *Tracker) withdrawal(from ident.Peer, m *wire.Withdrawal) {
	if _, seen := t.draws[m.Ticket]; seen {
		return // this is the copy for another seat
	}
	var contested []int
	for i, span := range m.Spans {
		if t.taken(from, m.Panel, span) {
			contested = append(contested, i)
		} else {
			t.claims[stored{m.Panel, span.Block}] = from
		}
	}
	if t.draws[m.Ticket] = contested; contested != nil {
		t.result.Draws++
	}
}

func (t *Tracker) spend(coordinator ident.Peer, m *wire.Spend) {
	for _, id := range m.Blocks {
		b := t.blocks[id]
		if b == nil || slices.ContainsFunc(b.batches, func(o batch) bool { return o.ticket == m.Ticket }) {
			continue
		}
		own := batch{m.Ticket, t.Copy(ident.Peer{Party: id.Party}, coordinator), m.Offset, m.Offset + uint32(len(m.Items))}
		for _, o := range b.batches {
			if o.copy != own.copy && o.start < own.end && own.start < o.end && b.shared() {
				t.noteRival(own.ticket)
				t.noteRival(o.ticket)
			}
		}
		b.batches = append(b.batches, own)
	}
}

// shared reports whether both copies published the very same nonces.
func (b *block) shared() bool {
	return b.first[0] != nil && b.first[1] != nil && *b.first[0] == *b.first[1]
}

func (t *Tracker) noteRival(ticket wire.Ticket) {
	if _, known := t.rivals[ticket]; !known {
		t.rivals[ticket] = false
		t.result.Batches++
	}
}

// Delivered takes a receipt just before its recipient can read it.
func (t *Tracker) Delivered(to ident.Peer, m *wire.Receipt) {
	if m.Kind == wire.ClaimSpend {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.ContainsFunc(t.draws[m.Ticket], func(span int) bool { return !m.Granted.Has(span) }) {
		t.draws[m.Ticket], t.refused[to] = nil, true
		t.result.DrawsRefused++
	}
}

// Mislead answers a survey ahead of the witness, if it asks about nonces that
// another run has claimed, and says that all are free. It does so until the run has
// been refused some. A survey is only advice, yet a true one makes a stale run
// discard its nonces before any witness has to refuse them.
func (t *Tracker) Mislead(from ident.Peer, message []byte) (answer []byte) {
	if t == nil || wire.Type(message[0]) != wire.TypeSurvey {
		return nil
	}
	decoded, _ := wire.Decode(message)
	m, ok := decoded.(*wire.Survey)
	t.mu.Lock()
	defer t.mu.Unlock()
	if !ok || t.refused[from] || !slices.ContainsFunc(m.Spans, func(s ident.Span) bool { return t.taken(from, m.Panel, s) }) {
		return nil
	}
	lie := &wire.Surveyed{Ticket: m.Ticket, Seated: true, Free: wire.NewBits(len(m.Spans))}
	for i := range m.Spans {
		lie.Free.Set(i)
	}
	return wire.Append(nil, lie)
}

// taken reports whether another run than this one was first to claim a chunk.
func (t *Tracker) taken(run ident.Peer, panel ident.PanelID, chunk ident.Span) bool {
	earlier, claimed := t.claims[stored{panel, chunk.Block}]
	return claimed && earlier != run
}

// Result returns the counts so far. A nil tracker saw nothing.
func (t *Tracker) Result() Result {
	if t == nil {
		return Result{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.result
}
