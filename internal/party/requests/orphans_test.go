package requests

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

const tick = 50 * time.Millisecond

// family is parties 1 to 5, of which the first four are a lane.
type family struct {
	*testing.T
	parties []*clerk
	// lost says which words do not arrive.
	lost  func(from ident.Party, o *wire.Orphan) bool
	words map[wire.Word]int
}

func newFamily(t *testing.T) *family {
	f := &family{T: t, lost: func(ident.Party, *wire.Orphan) bool { return false }, words: map[wire.Word]int{}}
	for p := range ident.Party(5) {
		f.parties = append(f.parties, clerkOf(t, p+1, memdisk.New(nil)))
	}
	return f
}

// sign has some members release shares, which add up to the valid signature if all four do.
func (f *family) sign(items []wire.Item, members ...int) (first *spent) {
	for _, m := range members {
		s := f.parties[m-1].admit(items...)
		for i := range s.shares {
			if s.shares[i].Share = (frost.Share{}); m == 1 {
				s.shares[i].Share, first = frost.Share(valid[32:]), s
			}
		}
		s.release()
	}
	return first
}

func (f *family) call() []wire.Item { return []wire.Item{f.parties[0].try(7, 1)} }

func (f *family) run(d time.Duration) {
	for range d / tick {
		for _, c := range f.parties {
			c.Tick()
			c.host.Advance(tick)
		}
		for _, c := range f.parties {
			outbox := c.host.Outbox
			c.host.Outbox = nil
			for _, sent := range outbox {
				if sent.Message.Type() == wire.TypeSynced { // which has no part of a signature
					continue
				}
				m, ok := sent.Message.(*wire.Orphans)
				if !ok || !sent.To.IsParty() {
					f.Fatalf("%v was sent %+v", sent.To, sent.Message)
				}
				for _, o := range m.List {
					if f.words[o.Word]++; !f.lost(c.Self, &o) {
						f.parties[sent.To.Party-1].Orphans(ident.Peer{Party: c.Self}, &wire.Orphans{List: []wire.Orphan{o}})
					}
				}
			}
		}
	}
}

func (f *family) expectStored(when string) {
	f.Helper()
	for _, c := range f.parties[:4] {
		found := c.ask(wire.Lookup)
		if c.expectResult(when+", a lookup", found, valid); found.Result != nil && string(found.Result.Message) != "pay" {
			f.Errorf("%s, party %d has no message", when, c.Self)
		}
	}
}

func TestMembersRebuildASignatureThatWasNeverPublished(t *testing.T) {
	for name, meanwhile := range map[string]func(*family, *spent){
		"with nothing else":         func(*family, *spent) {},
		"after a cancel":            func(f *family, _ *spent) { f.parties[1].ask(wire.Cancel) },
		"after a takeover":          func(f *family, _ *spent) { f.parties[2].ask(wire.Takeover) },
		"if one has the result":     func(_ *family, s *spent) { s.sum(0) },
		"if that one's seat closed": func(f *family, s *spent) { s.sum(0); s.c.Seats.Drop(s.c.stamps[s.c.stamp].seat) },
		"if words are lost at first": func(f *family, _ *spent) {
			f.lost = func(_ ident.Party, o *wire.Orphan) bool { return f.words[o.Word] <= 12 }
		},
	} {
		f := newFamily(t)
		meanwhile(f, f.sign(f.call(), 1, 2, 3, 4))
		if f.run(sumsLife); len(f.words) != 0 {
			t.Errorf("%s: members asked before the result was overdue", name)
		}
		f.run(6 * askEvery)
		f.expectStored(name)
		clear(f.words)
		if f.run(2 * askEvery); len(f.words) != 0 || !f.parties[3].Tidy() {
			t.Errorf("%s: members go on asking", name)
		}
	}
}

func TestARebuiltSignatureCountsAsItsClients(t *testing.T) {
	f := newFamily(t)
	items, c := f.call(), f.parties[0]
	items[0].Client = ident.Client{7}
	for e := range f.sign(items, 1).Dissolve(func(ident.PanelID) bool { return true }) {
		e.Verified(valid)
	}
	if stored := c.Store.Recent(results.Query{Stamp: c.stamp, Name: c.Checker.Name(items[0].Name)}); stored == nil || stored.Client != results.TagOf(items[0].Client) {
		t.Errorf("it is stored as %+v", stored)
	}
}

func TestLookingAtAnIncompleteAttemptBlocksNoLaterTry(t *testing.T) {
	for name, fourth := range map[string]func(*family){
		"lacks a share": func(*family) {},
		"is silent":     func(f *family) { f.lost = func(from ident.Party, _ *wire.Orphan) bool { return from == 4 } },
		"keeps a share of another attempt": func(f *family) {
			s := f.parties[3].admit(f.call()...)
			s.shares[0].R[0]++
			s.release()
		},
	} {
		f := newFamily(t)
		f.sign(f.call(), 1, 2, 3)
		fourth(f)
		f.run(sumsLife + 2*askEvery)
		if c := f.parties[0]; f.words[wire.Look] == 0 || c.Tidy() != (name != "is silent") || c.release(c.try(7, 2)) != wire.Released {
			t.Errorf("if the fourth member %s, the members say %v, and a later try is blocked or the share still awaited", name, f.words)
		}
	}
}

// Otherwise the caller could be given a second signature, by a later try that had begun meanwhile.
func TestAShareIsHandedOverOnlyBehindAFence(t *testing.T) {
	f := newFamily(t)
	f.sign(f.call(), 1, 2, 3, 4)
	f.lost = func(from ident.Party, o *wire.Orphan) bool {
		return o.Word == wire.Fenced || o.Word == wire.Look && from != 1
	}
	f.run(sumsLife + askEvery)
	for _, c := range f.parties[:4] {
		hedge := f.call()[0]
		hedge.Turn.Serial, hedge.Attempt = 101, 2
		c.expect("a hedge", c.release(hedge), wire.Held)
		c.expect("a later try", c.release(c.try(7, 2)), wire.Held)
		if found := c.ask(wire.Takeover); found.Verdict != wire.Seized || found.Kept.Members == 0 {
			t.Errorf("a takeover got %+v", found)
		}
	}
}

func TestAnAttemptThatIsOvertakenAfterTheLookIsNotStored(t *testing.T) {
	f := newFamily(t)
	f.sign(f.call(), 1, 2, 3, 4)
	fourth := f.parties[3]
	f.lost = func(from ident.Party, o *wire.Orphan) bool {
		if from == 4 && o.Word == wire.Keeps {
			s := fourth.admit(fourth.try(7, 2))
			s.shares[0].R[0]++
			s.release()
		}
		return from != 1 && o.Word == wire.Look
	}
	f.run(sumsLife + 2*askEvery)
	if found := f.parties[0].ask(wire.Recall); f.words[wire.Fence] == 0 || found.Result != nil {
		t.Errorf("after %v, a recall got %+v", f.words, found)
	}
}

func TestOnlyAMemberIsGivenAShareAndNoWordIsTakenUnverified(t *testing.T) {
	f := newFamily(t)
	f.sign(f.call(), 1, 2, 3, 4)
	c := f.parties[0]
	word := wire.Orphan{Stamp: c.stamp, Name: "job", R: [32]byte(valid[:]), Word: wire.Fence}
	for _, from := range []ident.Peer{{Party: 5}, {Party: 2, Incarnation: ident.Incarnation{1}}} {
		c.Orphans(from, &wire.Orphans{List: []wire.Orphan{word}})
	}
	for _, sent := range c.host.Outbox {
		if m, _ := sent.Message.(*wire.Orphans); m.List[0].Word != wire.Lacks {
			t.Errorf("%v was told %+v", sent.To, m.List[0])
		}
	}
	word.Word = wire.Signed
	c.Orphans(ident.Peer{Party: 2}, &wire.Orphans{List: []wire.Orphan{word}})
	c.host.Run()
	c.expect("after an invalid sum, a later try", c.release(c.try(7, 2)), wire.Released)
}

func TestAStampIsTidiedBeforeItCloses(t *testing.T) {
	f := newFamily(t)
	f.run(time.Minute - tick)
	f.sign(f.call(), 1, 2, 3, 4)
	f.run(2 * time.Second)
	if len(f.parties[0].stamps) != 0 {
		t.Error("the seat was not dropped")
	}
	f.expectStored("once the stamp has closed")
}

func TestOrphansAreRebuiltAtABoundedPace(t *testing.T) {
	for pace, set := range map[int]func(*clerk){
		usualPace:    func(*clerk) {},
		strainedPace: func(c *clerk) { c.Strained = func() bool { return true } },
		hurriedPace:  func(c *clerk) { c.Strained = func() bool { return true }; c.Hurry() },
	} {
		f := newFamily(t)
		c := f.parties[0]
		c.Memory = 1 << 30
		set(c)
		for f.sign(c.batch(4*wire.MaxOrphans), 1); len(f.words) == 0; {
			f.run(tick)
		}
		if f.run(tick); f.words[wire.Look] != 2*3*pace {
			t.Errorf("in two ticks at a pace of %d, one member asked three others %d questions", pace, f.words[wire.Look])
		}
	}
}

func TestAMemberVerifiesAnOrphanOnce(t *testing.T) {
	f := newFamily(t)
	f.sign(f.call(), 1, 2, 3, 4)
	c := f.parties[0]
	word := wire.Orphan{Stamp: c.stamp, Name: "job", R: [32]byte(valid[:]), Word: wire.Signed, Value: frost.Share(valid[32:])}
	for from := range ident.Party(3) {
		c.Orphans(ident.Peer{Party: from + 2}, &wire.Orphans{List: []wire.Orphan{word}})
	}
	if c.orphans.verifying != 1 {
		t.Errorf("%d verifications are under way", c.orphans.verifying)
	}
	c.host.Run()
	c.expectResult("a recall", c.ask(wire.Recall), valid)
}

func TestACopyOfARecentResultCostsNoRead(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(0, 1))
	c.publish(valid)
	c.host.Advance(10 * time.Second)
	if c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{c.outcome(valid)}}); len(c.reads.order) != 0 {
		t.Error("the disk was asked")
	}
}
