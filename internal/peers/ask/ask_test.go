package ask_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/ask"
	"keelway.example/oncesig/internal/protocol/wire"
)

const patience = time.Second

var one, clone, two = ident.Peer{Party: 1}, ident.Peer{Party: 1, Incarnation: ident.Incarnation{1}}, ident.Peer{Party: 2}

type poll struct {
	ask.Poll
	book    ask.Book[*poll]
	ticket  wire.Ticket
	answers int
}

func (p *poll) hear(peers ...ident.Peer) {
	for _, peer := range peers {
		p.book.Hear(p.ticket, peer, func(p *poll) { p.answers++ })
	}
}

func TestAPollEndsOnceAndInTime(t *testing.T) {
	all := []ident.Peer{one, clone, two}
	for name, c := range map[string]struct {
		peers   []ident.Peer
		play    func(*poll)
		answers int
		took    time.Duration
	}{
		"nobody is asked":         {nil, func(*poll) {}, 0, 0},
		"all answer":              {all, func(p *poll) { p.hear(all...) }, 3, 0},
		"one answers thrice":      {all, func(p *poll) { p.hear(one, one, one) }, 1, patience},
		"a stranger answers":      {all[:1], func(p *poll) { p.hear(clone, two) }, 0, patience},
		"one speaks for a party":  {all, func(p *poll) { p.ByParty = true; p.hear(all...) }, 2, 0},
		"a link is lost":          {all, func(p *poll) { p.hear(one, two); p.book.LinkDown(clone, nil) }, 2, 0},
		"a lost clone is no word": {all, func(p *poll) { p.ByParty = true; p.book.LinkDown(clone, nil); p.hear(two, one) }, 2, 0},
		"a job is under way":      {all, func(p *poll) { p.Jobs++; p.hear(all...) }, 3, patience},
		"the rest have a grace":   {all, func(p *poll) { p.EndAfter(patience / 4) }, 0, patience / 4},
		"it becomes hopeless": {all, func(p *poll) {
			looks := 0
			p.Watch(patience/2, patience/8, func() bool { looks++; return looks < 3 })
		}, 0, patience * 3 / 4},
	} {
		h, p := hosttest.New(1), &poll{book: ask.Book[*poll]{}}
		began, ends, took := h.Now(), 0, time.Duration(0)
		p.book.Ask(h, p, c.peers, patience, func(ticket wire.Ticket, _ ident.Peer) wire.Message {
			p.ticket = ticket
			return &wire.StatusQuery{Ticket: ticket}
		}, func() { ends, took = ends+1, h.Now()-began })
		if ends > 0 || len(h.Outbox) != len(c.peers) {
			t.Errorf("%s: it has sent %d, and ended %d times, in its first step", name, len(h.Outbox), ends)
		}
		c.play(p)
		h.Advance(2 * patience)
		if p.hear(all...); ends != 1 || took != c.took || p.answers != c.answers || len(p.book) > 0 {
			t.Errorf("%s: it ended %d times, after %v, with %d answers", name, ends, took, p.answers)
		}
	}
}

func TestNoTimerKeepsAPollThatHasEnded(t *testing.T) {
	h := hosttest.New(1)
	ended := func() weak.Pointer[poll] {
		p := &poll{book: ask.Book[*poll]{}}
		p.book.Ask(h, p, []ident.Peer{one}, patience, func(wire.Ticket, ident.Peer) wire.Message { return new(wire.StatusQuery) }, func() {})
		p.Watch(patience/2, patience/8, func() bool { return p.answers == 0 })
		p.End()
		p.EndAfter(patience)
		return weak.Make(p)
	}()
	if runtime.GC(); ended.Value() != nil {
		t.Error("its answers are still in memory")
	}
	h.Advance(patience)
}
