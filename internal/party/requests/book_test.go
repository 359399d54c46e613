package requests_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

var (
	goodTag     = ident.Tag{1}
	barred      = ident.Client{9}
	messageHash = ident.Digest{7}
)

// doorman approves whatever has goodTag, and lets all but one client use any key.
type doorman struct{}

func (doorman) Statement(dst []byte, s *wire.Subject, hash ident.Digest) []byte {
	return append(append(append(dst, s.Name...), s.Key[:]...), hash[:]...)
}
func (doorman) Approved(_ ident.Client, _ ident.Digest, tag ident.Tag) bool { return tag == goodTag }
func (doorman) ApprovedLookup(_ *wire.Subject, tag ident.Tag) bool          { return tag == goodTag }
func (doorman) MayUse(c ident.Client, _ ident.Key, _ string) (wire.Verdict, bool) {
	return wire.Denied, c != barred
}

// clerk is party 1's book, with a seat in a stamp of parties 1 to 5.
type clerk struct {
	*testing.T
	*requests.Book
	host  *hosttest.Host
	disk  *memdisk.Disk
	seats *safety.Seats
	stamp ident.PanelID
	lane  *safety.Seat
	names int
}

func newClerk(t *testing.T, disk *memdisk.Disk) *clerk {
	c := &clerk{T: t, host: hosttest.New(1), disk: disk}
	c.seats = safety.NewSeats(ident.Peer{Party: 1}, ident.Cluster{Threshold: 4, Parties: 7})
	store := results.Open(c.host, disk, seal.NewBox(&seal.Key{1}, 1, 0), 1<<30, time.Hour)
	c.Book = requests.NewBook(c.host, c.seats, store, &seal.Key{2}, requests.Limits{Life: time.Minute, Memory: 1 << 20})
	c.stamp, c.lane = c.newStamp(), c.sit(ident.KindLane, 1, 2, 3, 4)
	return c
}

func (c *clerk) sit(kind ident.Kind, parties ...ident.Party) *safety.Seat {
	return c.sitFor(1, kind, parties...)
}

func (c *clerk) sitFor(coordinator uint16, kind ident.Kind, parties ...ident.Party) *safety.Seat {
	requester, panel := ident.Peer{Coordinator: coordinator}, ident.Panel{Kind: kind}
	number := c.seats.Open(requester, kind).Number()
	for _, p := range parties {
		panel.Seats = append(panel.Seats, ident.Seat{Party: p, Number: number})
	}
	return c.seats.Join(requester, panel)
}

func (c *clerk) newStamp() ident.PanelID { return c.stampOf(1) }

func (c *clerk) stampOf(coordinator uint16) ident.PanelID {
	seat := c.sitFor(coordinator, ident.KindStamp, 1, 2, 3, 4, 5)
	c.Begin(seat)
	return seat.ID()
}

func (c *clerk) subject() wire.Subject {
	return wire.Subject{Stamp: c.stamp, Name: "job", Key: ident.Key(signingKey[ed25519.SeedSize:])}
}

func (c *clerk) bid(round, attempt uint32) *requests.Bid {
	p := c.PrintOf(doorman{}, c.subject(), messageHash)
	return &requests.Bid{
		Sender: 1, Stamp: c.stamp, Name: p.Name(), Digest: p.Digest,
		Ballot: ident.Ballot{Round: round, Serial: 1}, Attempt: attempt,
	}
}

func keptFor(bid *requests.Bid) wire.Kept {
	return wire.Kept{Attempt: wire.Attempt{Ballot: bid.Ballot, Number: bid.Attempt, Members: 0b11110}}
}

// release does what a spend does, and returns Released or why not.
func (c *clerk) release(bid *requests.Bid, message []byte) wire.Verdict {
	admission, verdict, ok := c.Admit(bid, c.lane)
	if !ok {
		return verdict
	}
	admission.Keep(keptFor(bid), message)
	return wire.Released
}

func (c *clerk) publish(signature byte, tag ident.Tag) {
	o := wire.Outcome{Subject: c.subject(), MessageHash: messageHash, Signature: frost.Signature{signature}, Tag: tag}
	c.Settle(1, []wire.Outcome{o, o}, doorman{})
}

func (c *clerk) ask(purpose wire.Purpose, change func(*wire.Question)) (finding wire.Finding) {
	q := wire.Question{Subject: c.subject(), Purpose: purpose, MessageHash: messageHash, Turn: wire.Turn{Round: 9}, Tag: goodTag}
	if change != nil {
		change(&q)
	}
	c.Answer(ident.Peer{Coordinator: 1}, []wire.Question{q}, doorman{}, func(f []wire.Finding) { finding = f[0] })
	c.host.Run()
	return finding
}

func (c *clerk) expect(what string, got, want wire.Verdict) {
	c.Helper()
	if got != want {
		c.Errorf("%s: verdict %d, not %d", what, got, want)
	}
}

// Rules 11 and 13, against a seat that keeps its whole history.
func TestASeatAgreesWithItsHistory(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		c := newClerk(t, memdisk.New(nil))
		var holders []ident.Ballot
		kept := []wire.Kept{{}}
		for range 20 {
			bid := c.bid(dice.Uint32N(4), 1+dice.Uint32N(4))
			last, holder := kept[len(kept)-1], bid.Ballot
			if len(holders) > 0 {
				holder = holders[len(holders)-1]
			}
			switch move := dice.IntN(4); {
			case move == 0:
				c.Admit(bid, c.lane) // a receipt alone takes no hold
			case move == 1 && holder.Compare(bid.Ballot) > 0:
				if f := c.Seize(bid); f.Verdict != wire.Held || f.Round != holder.Round {
					t.Fatalf("a lower ballot got %+v", f)
				}
			case move == 1:
				if f := c.Seize(bid); f.Verdict != wire.Seized || f.Kept != last {
					t.Fatalf("a takeover got %+v, not %+v", f, last)
				}
				holders = append(holders, bid.Ballot)
			case holder != bid.Ballot:
				c.expect("another ballot", c.release(bid, nil), wire.Held)
			case last.Ballot == bid.Ballot && last.Number >= bid.Attempt:
				c.expect("an old attempt", c.release(bid, nil), wire.Withheld)
			default:
				c.expect("the holder", c.release(bid, nil), wire.Released)
				holders, kept = append(holders, bid.Ballot), append(kept, keptFor(bid))
			}
		}
	}
}

func TestANameIsBoundToTheFirstRequestSeen(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	otherMessage := func(q *wire.Question) { q.MessageHash[0]++ }
	c.expect("a recall of another message", c.ask(wire.Recall, otherMessage).Verdict, wire.Vacant)
	c.Admit(c.bid(0, 1), c.lane)
	other := c.bid(5, 1)
	other.Digest[0]++
	c.expect("a spend", c.release(other, nil), wire.Conflict)
	c.expect("a takeover", c.ask(wire.Takeover, otherMessage).Verdict, wire.Conflict)
	c.expect("a recall", c.ask(wire.Recall, otherMessage).Verdict, wire.Conflict)
	c.expect("the first request", c.release(c.bid(0, 1), nil), wire.Released)
	other.Stamp = c.newStamp()
	c.expect("under another stamp", c.release(other, nil), wire.Released)
}

func TestEveryMemberMustSitInTheStamp(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	c.expect("a lane inside", c.release(c.bid(0, 1), nil), wire.Released)
	c.lane = c.sit(ident.KindLane, 1, 2, 3, 6)
	c.expect("a party outside", c.release(c.bid(0, 2), nil), wire.Withheld)
	restarted := c.sit(ident.KindLane, 1, 2, 3, 5).Panel()
	restarted.Seats[0].Number = c.seats.Open(ident.Peer{}, ident.KindLane).Number()
	restarted.Seats[3].Incarnation[0]++
	c.lane = c.seats.Join(ident.Peer{}, restarted)
	c.expect("another incarnation", c.release(c.bid(0, 2), nil), wire.Withheld)
}

func TestWhatIsNotApprovedTouchesNoName(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	for _, purpose := range []wire.Purpose{wire.Recall, wire.Lookup, wire.Takeover} {
		c.expect("a bad tag", c.ask(purpose, func(q *wire.Question) { q.Tag[0]++ }).Verdict, wire.Denied)
	}
	c.expect("a barred client", c.ask(wire.Takeover, func(q *wire.Question) { q.Client = barred }).Verdict, wire.Denied)
	c.publish(1, ident.Tag{})
	if _, names := c.Size(); names != 0 {
		t.Errorf("the book has %d names", names)
	}
}

func TestTheFirstResultStandsAndEndsAllBidding(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	c.release(c.bid(0, 1), []byte("pay"))
	c.Settle(1, []wire.Outcome{{Subject: c.subject(), MessageHash: messageHash, Signature: valid, Tag: goodTag}}, doorman{})
	c.publish(2, goodTag)
	c.expect("a spend", c.release(c.bid(0, 2), nil), wire.Settled)
	if f := c.ask(wire.Takeover, nil); f.Verdict != wire.Settled || f.Kept != (wire.Kept{}) || f.Result.Signature != valid || f.Result.HasMessage {
		t.Errorf("a takeover got %+v with %+v", f, f.Result)
	}
	if f := c.ask(wire.Lookup, nil); f.Result == nil || string(f.Result.Message) != "pay" {
		t.Errorf("a lookup got %+v", f.Result)
	}
	for want, f := range map[wire.Verdict]wire.Finding{
		wire.Denied:   c.ask(wire.Lookup, func(q *wire.Question) { q.Client = barred }),
		wire.Conflict: c.ask(wire.Recall, func(q *wire.Question) { q.Key[0]++ }),
	} {
		if f.Verdict != want || f.Result != nil {
			t.Errorf("got %+v, not verdict %d alone", f, want)
		}
	}
}

func TestAClosedStampYieldsAResultOrARefusal(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	c.publish(1, goodTag)
	c.host.Advance(time.Minute)
	if c.Expire(); c.Panel(c.stamp).Seats == nil {
		t.Error("the stamp closed early")
	}
	c.host.Advance(time.Second)
	c.Expire()
	heir := newClerk(t, c.disk)
	heir.stamp = c.stamp
	heir.host.Advance(2 * time.Minute)
	heir.Expire()
	for _, c := range []*clerk{c, heir} {
		c.expect("a spend", c.release(c.bid(0, 1), nil), wire.Closed)
		c.expect("a new name", c.ask(wire.Takeover, func(q *wire.Question) { q.Name = "new" }).Verdict, wire.Closed)
		if f := c.ask(wire.Recall, nil); f.Result == nil || f.Result.Signature[0] != 1 {
			t.Errorf("a recall got %+v", f)
		}
	}
}

func TestMemoryPressureDropsTheOldestStampWhole(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	old := c.bid(0, 1)
	c.release(old, make([]byte, 600<<10))
	c.stamp = c.newStamp()
	c.release(c.bid(0, 1), make([]byte, 600<<10))
	c.Expire()
	old.Name[0]++
	c.expect("the old stamp", c.release(old, nil), wire.Closed)
	c.expect("the new stamp", c.release(c.bid(1, 1), nil), wire.Held)
}

func TestUnsettledNamesCloseTheirOwnStampFirst(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	older := c.stamp
	c.release(c.bid(0, 1), []byte("pay"))
	c.stamp = c.newStamp()
	c.release(c.bid(0, 1), make([]byte, 1<<20))
	c.Expire()
	if c.Panel(older).Seats == nil || c.Panel(c.stamp).Seats != nil {
		t.Errorf("the modest stamp has %d seats, and the greedy one %d", len(c.Panel(older).Seats), len(c.Panel(c.stamp).Seats))
	}
}

func TestOneNameUnderTwoStampsIsStoredOnceInEach(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	stamps := []ident.PanelID{c.stamp, c.newStamp()}
	var outcomes []wire.Outcome
	for i := range 4 {
		c.stamp = stamps[i%2]
		outcomes = append(outcomes, wire.Outcome{Subject: c.subject(), MessageHash: messageHash, Signature: frost.Signature{byte(i)}, Tag: goodTag})
	}
	c.Settle(1, outcomes, doorman{})
	if _, names := c.Size(); names != len(stamps) {
		t.Errorf("%d names are kept", names)
	}
	for i, stamp := range stamps {
		c.stamp = stamp
		if got := c.ask(wire.Recall, nil).Result; got == nil || got.Signature != outcomes[i].Signature {
			t.Errorf("stamp %d has %+v, not its first result", i, got)
		}
	}
}

// fill has a coordinator take over n new names under a stamp, and returns how many it got.
func (c *clerk) fill(sender uint16, stamp ident.PanelID, n int) (seized int) {
	for range n {
		c.names++
		if c.Seize(&requests.Bid{Sender: sender, Stamp: stamp, Name: c.PrintOf(doorman{}, wire.Subject{Name: fmt.Sprint(c.names)}, messageHash).Name()}).Verdict == wire.Seized {
			seized++
		}
	}
	return seized
}

// publishMany has a coordinator publish results for n new names under a stamp.
func (c *clerk) publishMany(sender uint16, stamp ident.PanelID, n int) {
	outcomes := make([]wire.Outcome, n)
	for i := range outcomes {
		c.names++
		outcomes[i] = wire.Outcome{Subject: wire.Subject{Stamp: stamp, Name: fmt.Sprint(c.names)}, Tag: goodTag}
	}
	c.Settle(sender, outcomes, doorman{})
	c.host.Run()
}

func TestOneCoordinatorCannotCloseAnothersStamp(t *testing.T) {
	for name, flood := range map[string]func(c *clerk, victim ident.PanelID){
		"with results under its own stamps": func(c *clerk, _ ident.PanelID) { c.publishMany(2, c.stampOf(2), 10000) },
		"with names under its own stamps":   func(c *clerk, _ ident.PanelID) { c.fill(2, c.stampOf(2), 400) },
		"with results under that stamp":     func(c *clerk, victim ident.PanelID) { c.publishMany(2, victim, 10000) },
		"with names under that stamp":       func(c *clerk, victim ident.PanelID) { c.fill(2, victim, 400) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClerk(t, memdisk.New(nil))
			c.fill(1, c.stamp, 500)
			for range 30 {
				flood(c, c.stamp)
				c.Expire()
			}
			if _, names := c.Size(); c.fill(1, c.stamp, 1) != 1 || names > 100000 || names > 4000 && strings.Contains(name, "names") {
				t.Errorf("the stamp has %d seats, and the book %d names", len(c.Panel(c.stamp).Seats), names)
			}
		})
	}
}

func TestCoordinatorsThatShareStampsAreNotRefusedUnderPressure(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	for range 100 {
		for _, stamp := range []ident.PanelID{c.stampOf(1), c.stampOf(2)} {
			if got := c.fill(1, stamp, 70) + c.fill(2, stamp, 30); got != 100 {
				t.Fatalf("%d of 100 names were taken", got)
			}
			if c.Expire(); c.Panel(stamp).Seats == nil {
				t.Fatal("a new stamp was closed")
			}
		}
	}
	if stamps, _ := c.Size(); stamps < 30 || stamps > 33 {
		t.Errorf("%d stamps are open, where 32 fit", stamps)
	}
}

// The host runs no job here, as if the disk hung.
func TestAHungDiskHoldsUpNoOtherQuestion(t *testing.T) {
	c := newClerk(t, memdisk.New(nil))
	c.publish(1, goodTag)
	c.host.Advance(time.Second)
	stored := wire.Question{Subject: c.subject(), MessageHash: messageHash, Tag: goodTag}
	fresh := stored
	fresh.Name, fresh.Purpose, fresh.Turn.Round = "new", wire.Takeover, 1
	var findings []wire.Finding
	for range 2 {
		c.Answer(ident.Peer{Coordinator: 1}, []wire.Question{stored, fresh}, doorman{}, func(f []wire.Finding) { findings = f })
		c.host.Skip(2 * time.Second)
	}
	if len(findings) != 2 || findings[0].Verdict != wire.Unread || findings[1].Verdict != wire.Seized {
		t.Errorf("while the disk hangs: %+v", findings)
	}
	if c.host.Run(); c.ask(wire.Recall, nil).Result == nil {
		t.Error("no result once the disk is back")
	}
}
