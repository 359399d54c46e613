package requests

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestASeatAsksAboutABallotThatHasLostSeatsAndForgetsItOnlyOnItsOwnersWord(t *testing.T) {
	c, owner := newClerk(t), ident.Peer{Coordinator: 2, Incarnation: ident.Incarnation{2}}
	c.Owner = func(ident.Incarnation) (ident.Peer, bool) { return owner, true }
	c.admitFrom(owner, c.narrow(0, 7)).release()
	lapse := wire.Lapse{Stamp: c.stamp, Name: "job", Serial: 7}
	for _, away := range []ident.Party{5, 4} {
		c.Alive, c.host.Outbox = func(p ident.Peer) bool { return p.Party != away }, nil
		c.Answer(first, &wire.Inquiry{Questions: []wire.Question{c.question(wire.Prepare)}})
		c.host.Run()
		if asked := sent[*wire.Lapses](c); (len(asked) == 1 && slices.Equal(asked[0].List, []wire.Lapse{lapse})) != (away == 4) {
			t.Errorf("with party %d away, it asked %v", away, asked)
		}
	}
	for _, word := range []struct {
		from   ident.Peer
		serial uint64
		left   int
	}{{first, 7, 1}, {owner, 8, 1}, {owner, 7, 0}} {
		lapse.Serial, c.host.Outbox = word.serial, nil
		if c.Lapses(word.from, &wire.Lapses{List: []wire.Lapse{lapse}}); len(c.ask(wire.Prepare).Past.Declared) != word.left {
			t.Errorf("after %+v", word)
		}
	}
}

func closes(q *wire.Question) { q.Closes = true }

func TestASeatClosesANameOnlyIfItIsCancelledOrItsStampHasLostASeat(t *testing.T) {
	loseSeat := func(c *clerk) { c.Replaced = func(p ident.Peer) bool { return p.Party == 7 } }
	for name, test := range map[string]struct {
		before  func(*clerk)
		purpose wire.Purpose
		change  func(*wire.Question)
		want    bool
	}{
		"neither":         {func(*clerk) {}, wire.Recall, closes, false},
		"cancelled":       {func(c *clerk) { c.ask(wire.Cancel) }, wire.Cancel, closes, true},
		"a seat is lost":  {loseSeat, wire.Recall, closes, true},
		"a lookup's tag":  {loseSeat, wire.Match, closes, false},
		"another message": {loseSeat, wire.Recall, otherMessage, false},
		"a bad tag":       {loseSeat, wire.Recall, func(q *wire.Question) { q.Tag = badTag }, false},
	} {
		c := newClerk(t)
		c.release(c.bid(0, 1))
		test.before(c)
		c.ask(test.purpose, closes, test.change)
		if f := c.ask(wire.Match); (f == wire.Finding{Verdict: wire.Closed, NameOnly: true}) != test.want {
			t.Errorf("%s: a lookup got %+v", name, f)
		}
	}
}

func TestAClosedNameTakesNothing(t *testing.T) {
	c := newClerk(t)
	s, m := c.proposed(c.bid(0, 1))
	racing := c.admit(c.bid(2, 1))
	c.ask(wire.Cancel)
	c.ask(wire.Cancel, closes)
	s.hear(m, 2, 3, 4)
	c.publish(valid)
	c.expect("a spend under way", racing.release(), wire.Cancelled)
	c.expect("a new spend", c.release(c.bid(3, 1)), wire.Cancelled)
	if c.vote(c.bid(4, 1), valid) || c.prepare(c.bid(5, 1)).Past != nil || c.stored() || !c.Tidy() {
		t.Error("it voted, promised, stored, or awaits a result")
	}
}
