package requests

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/check/checktest"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

const yieldFor = 100 * time.Millisecond

var (
	signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	payment    = []byte("pay")
	valid      = frost.Signature(ed25519.Sign(signingKey, payment))
	badTag     = ident.Tag{1}
	first      = ident.Peer{Coordinator: 1}
)

// clerk is one party's book, with a seat in a stamp of parties 1 to 7.
type clerk struct {
	*testing.T
	*Book
	host    *hosttest.Host
	disk    *memdisk.Disk
	party   *checktest.Party
	stamp   ident.PanelID
	lane    ident.Panel
	tickets wire.Ticket
	names   int
	riders  []wire.Message
	// silentFrom is that of every coordinator.
	silentFrom time.Duration
}

func newClerk(t *testing.T) *clerk { return clerkOf(t, 1, memdisk.New(nil)) }

func clerkOf(t *testing.T, self ident.Party, disk *memdisk.Disk) *clerk {
	c := &clerk{T: t, host: hosttest.New(1), disk: disk, silentFrom: math.MaxInt64, lane: panelOf(ident.KindLane, 1, 1, 2, 3, 4)}
	var checker *check.Checker
	c.party, checker = checktest.New()
	cluster := ident.Cluster{Threshold: 4, Parties: 7}
	c.Book = NewBook(Config{
		Host: c.host, Self: self, Cluster: cluster, Seats: safety.NewSeats(ident.Peer{Party: self}, cluster), Checker: checker,
		Store:    results.Open(c.host, wal.Open(c.host, disk, seal.NewBox(&seal.Key{1}, 1, 0)), seal.NewBox(&seal.Key{1}, 1, 0), results.Keys{}, 1<<30, time.Hour),
		Replaced: func(ident.Peer) bool { return false }, Owner: func(ident.Incarnation) (ident.Peer, bool) { return ident.Peer{}, false },
		Alive: func(ident.Peer) bool { return true }, Crowded: func() bool { return false }, Strained: func() bool { return false },
		Piggyback:  func(_ ident.Peer, m wire.Message) { c.riders = append(c.riders, m) },
		HeardAt:    func(ident.Peer) time.Duration { return c.host.Now() },
		SilentFrom: func(ident.Incarnation) time.Duration { return c.silentFrom },
		Life:       time.Minute, Memory: 1 << 20,
	})
	c.stamp = c.stampOf(1, 1, 2, 3, 4, 5, 6, 7)
	return c
}

func panelOf(kind ident.Kind, number uint64, parties ...ident.Party) ident.Panel {
	panel := ident.Panel{Kind: kind}
	for _, p := range parties {
		panel.Seats = append(panel.Seats, ident.Seat{Party: p, Number: number})
	}
	return panel
}

func (c *clerk) newStamp() ident.PanelID { return c.stampOf(1) }

// stampOf opens a stamp for a coordinator, by default of parties 1 to 5.
func (c *clerk) stampOf(coordinator uint16, parties ...ident.Party) ident.PanelID {
	if parties == nil {
		parties = []ident.Party{1, 2, 3, 4, 5}
	}
	opener := ident.Peer{Coordinator: coordinator}
	seat := c.Seats.Join(opener, panelOf(ident.KindStamp, c.Seats.Open(opener, ident.KindStamp).Number(), parties...))
	c.Begin(seat)
	return seat.ID()
}

func (c *clerk) subject() wire.Subject {
	return wire.Subject{Stamp: c.stamp, Name: "job", Key: ident.Key(signingKey[ed25519.SeedSize:])}
}

func (c *clerk) bid(round uint32, serial uint64) wire.Item {
	return wire.Item{Subject: c.subject(), Turn: wire.Turn{Round: round, Serial: serial}, Message: payment}
}

// narrow is a bid whose ballot declares only the lane.
func (c *clerk) narrow(round uint32, serial uint64) wire.Item {
	it := c.bid(round, serial)
	it.Turn.Seats = c.lane.Parties()
	return it
}

// spent is a batch that has been through admission.
type spent struct {
	*names.Batch
	c        *clerk
	from     ident.Peer
	ticket   wire.Ticket
	admitted []int
}

func (c *clerk) admit(items ...wire.Item) *spent { return c.admitFrom(first, items...) }

func (c *clerk) admitFrom(from ident.Peer, items ...wire.Item) *spent {
	rows := c.Checker.Check(make([]check.Row, len(items)), func(i int) check.Request {
		return check.Request{Subject: &items[i].Subject, MessageHash: new(ident.Digest(sha256.Sum256(items[i].Message))), Tag: new(ident.Tag)}
	}).Rows
	c.tickets++
	s := &spent{Batch: names.NewBatch(from, c.lane.Parties(), items, rows), c: c, from: from, ticket: c.tickets}
	s.admitted, _ = c.Admit(s.Batch, &names.Lane{ID: c.lane.ID(), Members: &c.lane, Patience: yieldFor})
	return s
}

// release makes a share for every item that was admitted, and returns the first item's verdict.
func (s *spent) release() wire.Verdict {
	made := wire.NewBits(len(s.Verdicts))
	for _, i := range s.admitted {
		made.Set(i)
	}
	s.c.Release(s.from, s.ticket, s.Batch, slices.Repeat([]curve.Encoded{curve.Encoded(valid[:])}, len(s.Verdicts)), made)
	return s.Verdicts[0]
}

// proposal is of the valid signature, for some of the batch's items.
func (s *spent) proposal(items ...int) *wire.Propose {
	s.c.tickets++
	m := &wire.Propose{Ticket: s.c.tickets, Spend: s.ticket, Items: wire.NewBits(len(s.Verdicts))}
	for _, i := range items {
		m.Items.Set(i)
		m.Sums = append(m.Sums, frost.Share(valid[32:]))
	}
	return m
}

// hear has some parties vote for all of a proposal.
func (s *spent) hear(m *wire.Propose, parties ...ident.Party) {
	for _, p := range parties {
		s.c.Voted(ident.Peer{Party: p}, &wire.Voted{Ticket: m.Ticket, Spend: m.Spend, Owner: s.from.Incarnation, Rows: slices.Repeat(wire.Bits{0xff}, len(m.Items))})
	}
}

// carry has the whole lane vote for a proposal.
func (s *spent) carry(m *wire.Propose) {
	s.c.Propose(s.from, m)
	s.hear(m, 1, 2, 3, 4)
}

func (s *spent) sum(items ...int) { s.carry(s.proposal(items...)) }

// vote proposes a whole signature, and reports whether the seat voted for it.
func (c *clerk) vote(it wire.Item, signature frost.Signature, changes ...func(*wire.Outcome)) bool {
	c.Helper()
	o := wire.Outcome{Subject: it.Subject, MessageHash: sha256.Sum256(it.Message), Signature: signature, Turn: it.Turn}
	for _, change := range changes {
		change(&o)
	}
	c.host.Outbox = nil
	c.Publish(first, &wire.Publish{Proposed: true, Outcomes: []wire.Outcome{o}})
	votes := sent[*wire.Voted](c)
	if len(votes) != 1 {
		c.Fatalf("one proposal got %+v", votes)
	}
	return votes[0].Rows.Has(0)
}

func sent[M wire.Message](c *clerk) (list []M) {
	for _, s := range c.host.Outbox {
		if m, ok := s.Message.(M); ok {
			list = append(list, m)
		}
	}
	return list
}

func (c *clerk) release(it wire.Item) wire.Verdict { return c.admit(it).release() }

func (c *clerk) admits(it wire.Item) bool {
	s := c.admit(it)
	c.GiveUp(s.Batch)
	return len(s.admitted) == 1
}

func (c *clerk) outcome(signature frost.Signature) wire.Outcome {
	return wire.Outcome{Subject: c.subject(), MessageHash: sha256.Sum256(payment), Signature: signature}
}

func (c *clerk) publish(signature frost.Signature) {
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{c.outcome(signature), c.outcome(signature)}})
	c.host.Advance(time.Second)
}

func (c *clerk) question(purpose wire.Purpose, changes ...func(*wire.Question)) wire.Question {
	q := wire.Question{Subject: c.subject(), Purpose: purpose, MessageHash: sha256.Sum256(payment), Turn: wire.Turn{Round: 9}}
	for _, change := range changes {
		change(&q)
	}
	return q
}

// findings empties the outbox of them.
func (c *clerk) findings() (all []wire.Finding) {
	for _, sent := range c.host.Outbox {
		if m, ok := sent.Message.(*wire.Findings); ok {
			all = append(all, m.Findings...)
		}
	}
	c.host.Outbox = nil
	return all
}

func (c *clerk) put(from ident.Peer, questions ...wire.Question) []wire.Finding {
	c.Answer(from, &wire.Inquiry{Questions: questions})
	c.host.Run()
	return c.findings()
}

func (c *clerk) ask(purpose wire.Purpose, changes ...func(*wire.Question)) wire.Finding {
	c.Helper()
	findings := c.put(first, c.question(purpose, changes...))
	if len(findings) != 1 {
		c.Fatalf("one question got %+v", findings)
	}
	return findings[0]
}

func about(it wire.Item) func(*wire.Question) {
	return func(q *wire.Question) {
		q.Subject, q.MessageHash, q.Turn = it.Subject, sha256.Sum256(it.Message), it.Turn
	}
}

func (c *clerk) prepare(it wire.Item) wire.Finding { return c.ask(wire.Prepare, about(it)) }

func otherMessage(q *wire.Question) { q.MessageHash[0]++ }

func (c *clerk) expect(what string, got, want wire.Verdict) {
	c.Helper()
	if got != want {
		c.Errorf("%s: verdict %d, not %d", what, got, want)
	}
}

func (c *clerk) expectResult(what string, f wire.Finding, want frost.Signature) {
	c.Helper()
	if f.Verdict != wire.Settled || f.Past != nil || f.Result == nil || f.Result.Signature != want {
		c.Errorf("%s got %+v with %+v", what, f, f.Result)
	}
}
