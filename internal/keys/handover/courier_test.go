package handover

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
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

	flood []wire.KeptMark // in each old party's list, before its two other marks
	full  bool            // the new parties have no room for marks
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
		page := []wire.KeptMark{{Account: wire.MarkAccount{Coordinator: 9}}} // which has been removed
		if int(m.After) < len(e.flood) {
			page = e.flood[m.After:][:wire.MaxCopiedMarks]
		}
		return &wire.MarkCopy{Ticket: m.Ticket, Upto: m.After + uint64(len(page)), More: int(m.After) <= len(e.flood), Marks: page}
	case *wire.MarkCopy:
		if e.full {
			return &wire.MarksKept{Ticket: m.Ticket, Keeping: wire.MarksOverflow}
		}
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

// begin returns a courier that has asked its first questions. Both epochs list coordinator 1.
func begin(t *testing.T) (*Courier, *hosttest.Host) {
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
	h.Advance(pause)
	return c, h
}

func TestAHandoverEndsOnlyWithEveryMarkButARemovedCoordinatorsFlood(t *testing.T) {
	floodOf := func(coordinator uint16) []wire.KeptMark {
		flood := make([]wire.KeptMark, wire.MaxAccountMarks)
		for i := range flood {
			flood[i].Account.Coordinator = coordinator
			binary.BigEndian.PutUint32(flood[i].Store[:], uint32(i+1))
		}
		return flood
	}
	for trouble, parties := range map[string]*epochs{"no more marks": {full: true}, "that coordinator 1 has brought": {flood: floodOf(1)}, "": {flood: floodOf(2)}} {
		c, h := begin(t)
		for parties.deals = make([]int, 1); len(h.Outbox) > 0; {
			sent := h.Outbox[0]
			h.Outbox = h.Outbox[1:]
			c.Receive(sent.To, parties.answer(sent.Message))
		}
		others := 0
		if trouble == "" {
			others = 2 * c.old.Parties * c.next.Parties
		}
		if p := c.Progress(); !strings.Contains(p.Trouble, trouble) || p.Ended != (trouble == "") || parties.ended != p.Ended || parties.marks != others {
			t.Errorf("want %q, got %+v after %d marks", trouble, p, parties.marks)
		}
	}
}

func TestALongListIsHandedOverPartByPart(t *testing.T) {
	c, h := begin(t)
	parties := &epochs{deals: make([]int, 2*listedAtOnce+5)}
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
