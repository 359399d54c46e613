package handover

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// epochs stands for all the parties, old and new. The old ones have many runs of one key, whose IDs are their numbers.
type epochs struct {
	deals  []int // for each run
	ended  bool
	listed int // the furthest that any list has come
	dealt  int // runs
	marks  int // that were delivered before the end
}

func (e *epochs) answer(m wire.Message) wire.Message {
	r := &wire.HandoverReply{Estate: dkg.Estate{Keys: len(e.deals)}, Whole: true, Ended: e.ended}
	r.Endorsement[0] = 1
	switch m := m.(type) {
	case *wire.Will:
		r.Ticket = m.Ticket
		if m.List {
			e.list(m.From, r)
		}
	case *wire.HeldQuery:
		r.Ticket = m.Ticket
		for _, id := range m.Sources {
			r.Held = append(r.Held, e.deals[binary.BigEndian.Uint32(id[:])] > 0)
		}
	case *wire.Bequeath:
		r.Ticket = m.Ticket
		for _, id := range m.Sources {
			deals := &e.deals[binary.BigEndian.Uint32(id[:])]
			if *deals == 0 {
				e.dealt++
			}
			*deals++
		}
	case *wire.FetchMarks:
		return &wire.MarkCopy{Ticket: m.Ticket, Upto: m.After + 1, More: m.After == 0, Marks: make([]wire.KeptMark, 1)}
	case *wire.MarkCopy:
		if !e.ended {
			e.marks += len(m.Marks)
		}
		return &wire.MarksKept{Ticket: m.Ticket, Keeping: wire.MarksSynced}
	case *wire.Inherit:
		r.Ticket = m.Ticket
	case *wire.Certify:
		r.Ticket = m.Ticket
	case *wire.Close:
		r.Ticket = m.Ticket
		e.ended = true
	}
	return r
}

func (e *epochs) list(from int, r *wire.HandoverReply) {
	end := min(from+wire.MaxCatalogPage, len(e.deals))
	for i := from; i < end; i++ {
		lot := wire.Lot{Group: "g"}
		lot.Keys = 1
		binary.BigEndian.PutUint32(lot.ID[:], uint32(i))
		r.Lots = append(r.Lots, lot)
	}
	r.More = end < len(e.deals)
	e.listed = max(e.listed, end)
}

func TestALongListIsHandedOverPartByPart(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	old, err := fixture.New(random, 2, 3, 1, frost.FROST3)
	if err != nil {
		t.Fatal(err)
	}
	next, err := old.Succeed(random, 2, 3, old.Manifest.Cluster().Everyone())
	if err != nil {
		t.Fatal(err)
	}
	h := hosttest.New(1)
	c := New(h, next.Manifest, Old{})
	for p := range old.Manifest.Cluster().Everyone().All() {
		c.LinkUp(ident.Peer{Cell: c.old.cell, Party: p})
		c.LinkUp(ident.Peer{Cell: c.next.cell, Party: p})
	}
	parties := &epochs{deals: make([]int, 2*listedAtOnce+5)}
	h.Advance(pause)
	for len(h.Outbox) > 0 {
		sent := h.Outbox[0]
		h.Outbox = h.Outbox[1:]
		before := c.Progress().Handed
		c.Receive(sent.To, parties.answer(sent.Message))
		if parties.listed-parties.dealt > listedAtOnce || c.Progress().Handed < before || c.Progress().Handed > parties.dealt {
			t.Fatalf("%d runs are listed and %d dealt, and the progress went from %d to %+v", parties.listed, parties.dealt, before, c.Progress())
		}
	}
	if parties.marks < 2*c.old.Threshold*c.next.Parties {
		t.Errorf("the new parties got %d marks before the end", parties.marks)
	}
	for run, deals := range parties.deals {
		if deals != c.old.Threshold {
			t.Fatalf("run %d was dealt %d times", run, deals)
		}
	}
	if !c.Progress().Ended {
		t.Errorf("it stops at %+v", c.Progress())
	}
}
