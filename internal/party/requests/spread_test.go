package requests

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/check/checktest"
	"keelway.example/oncesig/internal/protocol/wire"
)

// loseCoordinator has the first fall silent at a given time.
func (c *clerk) loseCoordinator(at time.Duration) {
	c.HeardAt = func(ident.Peer) time.Duration { return min(at, c.host.Now()) }
	c.Alive = func(peer ident.Peer) bool { return peer.IsParty() || c.host.Now() <= at }
}

// spreadBy returns the rows that each party is sent until a given time.
func (c *clerk) spreadBy(end time.Duration) (rows [8]int) {
	for c.host.Outbox = nil; c.host.Now() < end; c.host.Advance(tick) {
		c.Tick()
	}
	for _, sent := range c.host.Outbox {
		if m, ok := sent.Message.(*wire.Spread); ok {
			rows[sent.To.Party] += len(m.List)
		}
	}
	return rows
}

func TestASignerSpreadsWhatItsCoordinatorMayNotHave(t *testing.T) {
	for diesAt, want := range map[time.Duration][8]int{newsWithin: {5: 2, 2, 2}, newsWithin + tick: {}} {
		c := newClerk(t)
		c.loseCoordinator(diesAt)
		s := c.admit(c.batch(3)...)
		s.release()
		m := s.proposal(0, 1, 2)
		c.Propose(first, m)
		s.hear(m, 2, 3)
		c.Voted(ident.Peer{Party: 4}, &wire.Voted{Ticket: m.Ticket, Spend: m.Spend, Rows: wire.Bits{0b101}})
		if got := c.spreadBy(2 * time.Second); got != want || len(c.spreading.list) != 0 || c.spreading.bytes[1] != 0 {
			t.Errorf("if it dies at %v, the parties are sent %v rows, and %d batches are kept", diesAt, got, len(c.spreading.list))
		}
	}
}

func TestNewsIsSpreadAtABoundedPaceAndKeptInBoundedMemory(t *testing.T) {
	c := newClerk(t)
	c.Memory = 1 << 30
	c.loseCoordinator(0)
	const batches, size = 8, 512
	for range batches {
		items, all := c.batch(size), make([]int, size)
		for i := range items {
			items[i].Message, all[i] = make([]byte, maxUntold/4/size), i
		}
		s := c.admit(items...)
		s.release()
		s.sum(all...)
	}
	const perTick = spreadPerTick/(1+maxUntold/4/size>>10) + 1
	if got := c.spreadBy(spreadFrom + 2*tick)[5]; got != perTick {
		t.Errorf("one tick sent %d rows", got)
	}
	if got := c.spreadBy(5 * time.Second)[5]; got != 3*size-perTick {
		t.Errorf("%d more were kept", got)
	}
	large := wire.Chosen{Subject: c.subject(), Message: make([]byte, ident.MaxMessage)}
	for range maxSpreadToVerify {
		c.Spread(ident.Peer{Party: 2}, &wire.Spread{List: []wire.Chosen{large}})
	}
	if got := c.spreading.verifying[2]; got > maxSpreadToVerify+weight(&large) {
		t.Errorf("%d KiB wait to be verified", got)
	}
}

func TestASeatTakesFromAnotherOnlyAValidSignatureThatItsClientAskedFor(t *testing.T) {
	for name, spoil := range map[string]func(*ident.Peer, *wire.Chosen){
		"":               func(*ident.Peer, *wire.Chosen) {},
		"invalid":        func(_ *ident.Peer, s *wire.Chosen) { s.Signature[40]++ },
		"with no stubs":  func(_ *ident.Peer, s *wire.Chosen) { s.Stubs = nil },
		"with a bad one": func(_ *ident.Peer, s *wire.Chosen) { s.Stubs = slices.Repeat([]byte{1}, len(s.Stubs)) },
		"of a stranger":  func(_ *ident.Peer, s *wire.Chosen) { s.Client = checktest.Stranger },
		"from no seat":   func(from *ident.Peer, _ *wire.Chosen) { from.Incarnation[0]++ },
	} {
		c := clerkOf(t, 5, memdisk.New(nil))
		from, news := ident.Peer{Party: 1}, wire.Chosen{Subject: c.subject(), Message: payment, Signature: valid, Stubs: make([]byte, 7*wire.StubSize)}
		spoil(&from, &news)
		c.Spread(from, &wire.Spread{List: []wire.Chosen{news}})
		if c.stored() != (name == "") {
			t.Errorf("a signature %s: want it stored only if sound", name)
		}
		if c.Spread(from, &wire.Spread{List: []wire.Chosen{news}}); name == "" && c.spreading.verifying[1] != 0 {
			t.Error("it verifies a signature that it has")
		}
	}
}
