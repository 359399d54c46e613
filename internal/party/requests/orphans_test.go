package requests

import (
	"slices"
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
	// forge has parties 6 and 7 answer first, and falsely.
	forge bool
}

func newFamily(t *testing.T) *family {
	f := &family{T: t, lost: func(ident.Party, *wire.Orphan) bool { return false }, words: map[wire.Word]int{}}
	for p := range ident.Party(5) {
		f.parties = append(f.parties, clerkOf(t, p+1, memdisk.New(nil)))
	}
	return f
}

// sign has some members release shares. It returns the first's batch.
func (f *family) sign(items []wire.Item, members ...int) (first *spent) {
	for _, m := range slices.Backward(members) {
		first = f.parties[m-1].admit(items...)
		first.release()
	}
	return first
}

func (f *family) give(party int, signature frost.Signature) {
	c := f.parties[party-1]
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{c.outcome(signature)}})
}

func (f *family) call() []wire.Item { return []wire.Item{f.parties[0].bid(0, 1)} }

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
				m, ok := sent.Message.(*wire.Orphans)
				if !ok {
					c.host.Outbox = append(c.host.Outbox, sent)
					continue
				}
				for _, o := range m.List {
					f.words[o.Word]++
					if sent.To.Party > 5 && f.forge {
						o.Word, o.Signature = wire.Signed, frost.Signature{byte(sent.To.Party)}
						c.Orphans(sent.To, &wire.Orphans{List: []wire.Orphan{o}})
					} else if sent.To.Party <= 5 && !f.lost(c.Self, &o) {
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

func TestASignerFetchesAResultThatNoCoordinatorSentIt(t *testing.T) {
	for name, meanwhile := range map[string]func(*family, *spent){
		"from a signer":           func(_ *family, s *spent) { s.sum(0) },
		"from another seat":       func(f *family, _ *spent) { f.give(5, valid) },
		"after a cancel":          func(f *family, s *spent) { f.parties[1].ask(wire.Cancel); s.sum(0) },
		"after a higher ballot":   func(f *family, s *spent) { f.parties[2].ask(wire.Prepare); s.sum(0) },
		"from a seat that closed": func(_ *family, s *spent) { s.sum(0); s.c.Seats.Drop(s.c.stamps[s.c.stamp].seat) },
		"beside an invalid one":   func(f *family, _ *spent) { f.give(5, valid); f.forge = true },
		"if words are lost at first": func(f *family, s *spent) {
			s.sum(0)
			f.lost = func(ident.Party, *wire.Orphan) bool { return f.parties[0].host.Now() < sumsLife+2*askEvery }
		},
		"after it was cut off": func(f *family, s *spent) {
			s.sum(0)
			for _, c := range f.parties {
				c.Alive = func(ident.Peer) bool { return c.host.Now() > sumsLife+4*askEvery }
			}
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

func TestAFetchedSignatureCountsAsItsClients(t *testing.T) {
	f := newFamily(t)
	items, c := f.call(), f.parties[0]
	items[0].Client = ident.Client{7}
	for e := range f.sign(items, 1).Dissolve(func(ident.PanelID) bool { return true }) {
		e.Verified(valid)
	}
	if stored := c.Store.Recent(results.Query{Stamp: c.stamp, Name: c.Checker.Name(items[0].Name)}); stored == nil || stored.Client != items[0].Client.Start() {
		t.Errorf("it is stored as %+v", stored)
	}
}

func TestSignersStoreNothingThatWasNotChosenAndSoonGiveUp(t *testing.T) {
	f := newFamily(t)
	f.sign(f.call(), 1, 2, 3, 4)
	for _, c := range f.parties[:3] {
		c.vote(f.call()[0], valid)
	}
	f.run(sumsLife + 4*askEvery)
	for _, c := range f.parties {
		if found := c.ask(wire.Recall); found.Result != nil || !c.Tidy() || c.release(c.bid(0, 1)) != wire.Released {
			t.Errorf("party %d has %+v, is still asking, or blocks a hedge", c.Self, found)
		}
	}
	if f.words[wire.Look] != 4*3*6 || f.words[wire.Signed] != 0 {
		t.Errorf("they said %v", f.words)
	}
}

func TestASignerThatHasGivenUpAsksAgainWhenItMatters(t *testing.T) {
	for name, when := range map[string]func(*clerk){
		"its stamp closes": func(c *clerk) { c.Life = 0 },
		"it is to stop":    func(c *clerk) { c.Hurry() },
		"it is looked up": func(c *clerk) {
			c.Answer(first, &wire.Inquiry{Questions: []wire.Question{c.question(wire.Lookup, waiting)}})
		},
	} {
		f := newFamily(t)
		f.sign(f.call(), 1, 2, 3, 4)
		f.run(sumsLife + 5*askEvery)
		f.give(5, valid)
		c := f.parties[0]
		when(c)
		f.run(time.Second)
		c.findings()
		c.expectResult("once "+name+", a recall", c.ask(wire.Recall), valid)
	}
}

func TestAStampIsTidiedBeforeItCloses(t *testing.T) {
	f := newFamily(t)
	f.run(time.Minute - tick)
	f.sign(f.call(), 1, 2, 3, 4).sum(0)
	f.run(2 * time.Second)
	if len(f.parties[3].stamps) != 0 {
		t.Error("the seat was not dropped")
	}
	f.expectStored("once the stamp has closed")
}

func TestOrphansAreAskedAboutAtABoundedPace(t *testing.T) {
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
		if f.run(tick); f.words[wire.Look] != 2*6*pace {
			t.Errorf("in two ticks at a pace of %d, one member asked six others %d questions", pace, f.words[wire.Look])
		}
	}
}

func TestASignerVerifiesOnlyWhatItAskedForAndThatOnce(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(0, 1))
	offer := func(from ident.Peer, signature frost.Signature) {
		c.Orphans(from, &wire.Orphans{List: []wire.Orphan{{Stamp: c.stamp, Name: "job", Word: wire.Signed, Signature: signature}}})
	}
	offer(ident.Peer{Party: 2}, valid)
	c.host.Advance(sumsLife + tick)
	c.Tick()
	offer(ident.Peer{Party: 2, Incarnation: ident.Incarnation{1}}, valid)
	if c.orphans.verifying != 0 {
		t.Error("it verifies what it did not ask for")
	}
	offer(ident.Peer{Party: 2}, frost.Signature{1})
	offer(ident.Peer{Party: 2}, frost.Signature{2})
	offer(ident.Peer{Party: 3}, valid)
	offer(ident.Peer{Party: 4}, valid)
	if c.orphans.verifying != 2 {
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
