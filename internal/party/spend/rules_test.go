package spend

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/check/checktest"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

const testBlockSize = 8

var fourOfSeven = ident.Cluster{Threshold: 4, Parties: 7}

func seedOf(p ident.Party) *seal.Key { return &seal.Key{1: byte(p)} }

func incarnationOf(p ident.Party) *safety.Incarnation {
	return safety.Clone(safety.Config{Cluster: fourOfSeven, Binding: frost.FROST3, Party: p, Secret: &seal.Key{}}, seedOf(p))
}

var peers = func() (peers [8]ident.Peer) {
	for p := range fourOfSeven.Everyone().All() {
		peers[p] = incarnationOf(p).Self()
	}
	return peers
}()

func peerOf(p ident.Party) ident.Peer { return peers[p] }

// member is party 1, with one leased block in the lane of parties 1 to 4. The
// test plays the coordinator and the other members.
type member struct {
	*Spends
	t           testing.TB
	h           *hosttest.Host
	disk        *memdisk.Disk
	coordinator ident.Peer
	stamp       ident.PanelID
	lane        *lane.Lane
	leased      *wire.Leased
	party       *checktest.Party
	busy, full  bool
	wasted      int
	slow        slowDisk
}

// slowDisk is the journal's host, which can hold its jobs back.
type slowDisk struct {
	*hosttest.Host
	hung bool
	held []func()
}

func (d *slowDisk) Work(class host.Class, job, done func()) {
	if start := func() { d.Host.Work(class, job, done) }; d.hung {
		d.held = append(d.held, start)
	} else {
		start()
	}
}

func (d *slowDisk) resume() {
	for _, start := range d.held {
		start()
	}
	d.hung, d.held = false, nil
	d.Run()
}

func (m *member) laneAt(i int) *lane.Lane { return m.Lanes.Find(m.Lanes.List().Panels[i].ID()) }

func newMember(t testing.TB) *member { return newMemberWithBlocks(t, testBlockSize) }

func newMemberWithBlocks(t testing.TB, blockSize int) *member {
	h, self, in := hosttest.New(1), peerOf(1), incarnationOf(1)
	m := &member{t: t, h: h, disk: memdisk.New(h.Time), coordinator: ident.Peer{Coordinator: 1}}
	m.slow.Host = h
	seats, box := in.Seats(), seal.NewBox(&seal.Key{}, 1, 0)
	var checker *check.Checker
	m.party, checker = checktest.New()
	crowded := func() bool { return true }
	book := requests.NewBook(requests.Config{Host: h, Self: 1, Cluster: ident.Cluster{Threshold: 4, Parties: 7}, Seats: seats, Store: results.Open(h, wal.Open(h, m.disk, box), box, results.Keys{}, 1<<30, time.Hour), Checker: checker, Crowded: crowded,
		SilentFrom: func(ident.Incarnation) time.Duration { return time.Hour }})
	m.Spends = New(Config{
		Host: h, Incarnation: in, Binding: frost.FROST3, Book: book, Checker: checker, Senders: func() int { return 1 }, Crowded: crowded,
		Lanes:   lane.New(lane.Config{Host: h, Incarnation: in, Threshold: 4, Binding: frost.FROST3, BlockSize: blockSize}),
		Journal: journal.Open(&m.slow, wal.Open(&m.slow, m.disk, box), box, self, 1<<30), RoundTrip: func(*ident.Panel) time.Duration { return 0 },
		Serving: func(*ident.Panel) bool { return !m.busy }, NoRoomFor: func(uint16) bool { return m.full }, Wasted: func(_ uint16, n int) { m.wasted += n },
	})
	stamp, number := ident.Panel{Kind: ident.KindStamp}, seats.Open(m.coordinator, ident.KindStamp).Number()
	for p := range fourOfSeven.Everyone().All() {
		stamp.Seats = append(stamp.Seats, ident.Seat{Party: p, Incarnation: peerOf(p).Incarnation, Number: number})
	}
	book.Begin(seats.Join(m.coordinator, stamp))
	m.stamp = stamp.ID()
	m.Lanes.SetMembers([]lane.Member{{Peer: peerOf(2)}, {Peer: peerOf(3)}, {Peer: peerOf(4)}, {Peer: peerOf(5)}})
	m.offer(0)
	m.lane = m.laneAt(0)
	m.stockUp(m.lane)
	m.leased = m.leaseFrom(m.lane, 1)[0]
	return m
}

// offer has every peer offer a seat of one generation for each lane.
func (m *member) offer(generation uint32) {
	for _, p := range []ident.Party{2, 3, 4, 5} {
		offers := m.Lanes.Offers(peerOf(p))
		for i := range offers.Offers {
			o := &offers.Offers[i]
			o.Generation, o.Members.Seats = generation, slices.Clone(o.Members.Seats)
			o.Members.Seats[o.Members.Index(peerOf(p))].Number = 100 + uint64(generation)
		}
		m.Lanes.Offered(peerOf(p), offers)
	}
}

func (m *member) stockUp(l *lane.Lane) {
	nonces := m.Lanes.Mint(l)
	m.Lanes.Expect(l, l.BlockSize())([]*lane.Block{lane.NewBlock(nonces, nonces.Commit())})
}

func (m *member) leaseFrom(l *lane.Lane, want uint64) []*wire.Leased {
	m.h.Outbox = nil
	m.Lanes.Lease(m.coordinator, &wire.Lease{Lane: l.ID(), Want: want})
	return sent[*wire.Leased](m)
}

func sent[M wire.Message](m *member) (list []M) {
	for _, s := range m.h.Outbox {
		if message, ok := s.Message.(M); ok {
			list = append(list, message)
		}
	}
	return list
}

// batch asks for two signatures, under names that follow from its ticket.
func (m *member) batch(ticket wire.Ticket) *wire.Spend {
	s := &wire.Spend{
		Ticket: ticket, Lane: m.lane.ID(), Blocks: []ident.Block{m.leased.Block, {Party: 2}, {Party: 3}, {Party: 4}},
		Commitments: slices.Clone(m.leased.Commitments[:2]), Tags: make([]ident.Tag, 2),
	}
	for i := range 2 {
		subject := wire.Subject{Stamp: m.stamp, Name: fmt.Sprint("job ", ticket, i), Key: ident.Key{9}}
		s.Items = append(s.Items, wire.Item{Subject: subject, Turn: wire.Turn{Serial: 1}, Message: []byte("pay")})
	}
	return s
}

// leasedTo gives the batch the lease tags that its blocks' owners would have issued to holder, and its fingerprints.
func leasedTo(holder ident.Peer, s *wire.Spend) *wire.Spend {
	s.Fingerprint(frost.FROST3)
	s.LeaseTags = nil
	for _, block := range s.Blocks {
		s.LeaseTags = append(s.LeaseTags, incarnationOf(block.Party).Tag(peerOf(1), lane.LeaseFields(s.Lane, block, holder)))
	}
	return s
}

// spend returns the party's own receipt for the batch, or nil.
func (m *member) spend(s *wire.Spend) *wire.Receipt {
	if m.h.Outbox = nil; s.LeaseTags == nil {
		leasedTo(m.coordinator, s)
	}
	m.Spend(m.coordinator, s)
	m.h.Run()
	if receipts := sent[*wire.Receipt](m); receipts != nil {
		return receipts[0]
	}
	return nil
}

func (m *member) vouch(r *wire.Receipt, parties ...ident.Party) {
	for _, p := range parties {
		m.vouchAs(p, seedOf(p), *r)
	}
}

func (m *member) vouchAs(p ident.Party, seed *seal.Key, r wire.Receipt) {
	from, verified := m.receiptFrom(p, seed, &r)
	m.Receipt(from, &r, verified)
	m.h.Run()
}

func (m *member) receiptFrom(p ident.Party, seed *seal.Key, r *wire.Receipt) (ident.Peer, *safety.Receipt) {
	keys := safety.NewChannels(seed)
	from := ident.Peer{Party: p, Incarnation: keys.Incarnation()}
	keys.Issue(from, peerOf(1), r)
	return from, m.Incarnation.Verify(from, r)
}

func (m *member) wantShares(want int, when string) {
	m.t.Helper()
	got := 0
	for _, s := range sent[*wire.Shares](m) {
		got += len(s.Shares)
	}
	if got != want {
		m.t.Errorf("%s: %d shares, want %d", when, got, want)
	}
}

func TestABlockBelongsToOneLane(t *testing.T) {
	m := newMember(t)
	other := m.laneAt(1)
	m.stockUp(other)
	if m.leaseFrom(other, 1)[0].Block == m.leased.Block {
		t.Error("two lanes gave one name to their blocks")
	}
	s := m.batch(1)
	s.Lane, s.Blocks[3].Party = other.ID(), 5
	if m.spend(s) != nil {
		t.Error("the block was claimed in another lane")
	}
}

func TestStockIsBurnedWithItsLane(t *testing.T) {
	m := newMember(t)
	m.stockUp(m.lane)
	m.offer(1)
	m.stockUp(m.lane) // it was on its way
	next := m.laneAt(0)
	if next == m.lane || m.Lanes.Stock() != 0 || m.leaseFrom(next, 4) != nil || m.spend(m.batch(1)) != nil {
		t.Errorf("%d nonces outlived their lane", m.Lanes.Stock())
	}
}

func TestSharesWaitForEveryMembersReceipt(t *testing.T) {
	for _, last := range []ident.Party{2, 3, 4} {
		m := newMember(t)
		receipt := m.spend(m.batch(1))
		m.vouch(receipt, slices.DeleteFunc([]ident.Party{1, 2, 2, 3, 3, 4, 4, 5}, func(p ident.Party) bool { return p == last })...)
		m.vouchAs(last, seedOf(9), *receipt)
		m.wantShares(0, "with one member silent")
		m.vouch(receipt, last)
		m.wantShares(2, "with all receipts")
	}
}

func TestWaitingIsNoReceipt(t *testing.T) {
	m := newMember(t)
	receipt := m.spend(m.batch(1))
	m.vouch(receipt, 2, 3)
	m.h.Advance(time.Hour)
	m.Tick()
	m.h.Run()
	m.wantShares(0, "after an hour")
}

func TestAReceiptForAnotherClaimReleasesNothing(t *testing.T) {
	m := newMember(t)
	receipt := m.spend(m.batch(1))
	other := *receipt
	other.Claim[0]++
	m.vouch(receipt, 2, 3)
	m.vouch(&other, 4)
	m.wantShares(0, "with differing claims")
}

func TestAClaimCoversEveryInputOfEveryShare(t *testing.T) {
	claims := map[ident.Digest]string{}
	for input, change := range map[string]func(*member, *wire.Spend){
		"nothing":             func(*member, *wire.Spend) {},
		"key":                 func(_ *member, s *wire.Spend) { s.Items[1].Key[0]++ },
		"verification shares": func(m *member, _ *wire.Spend) { m.party.Share.Public = sha256.Sum256(nil) },
		"path":                func(_ *member, s *wire.Spend) { s.Items[1].Path = "child" },
		"stamp":               func(_ *member, s *wire.Spend) { s.Items[1].Stamp[0]++ },
		"client":              func(_ *member, s *wire.Spend) { s.Items[1].Client[0]++ },
		"name":                func(_ *member, s *wire.Spend) { s.Items[1].Name += "!" },
		"message":             func(_ *member, s *wire.Spend) { s.Items[1].Message = nil },
		"hiding commitment":   func(_ *member, s *wire.Spend) { s.Commitments[1].D = s.Commitments[0].D },
		"binding commitment":  func(_ *member, s *wire.Spend) { s.Commitments[1].E = s.Commitments[0].E },
		"a peer's block":      func(_ *member, s *wire.Spend) { s.Blocks[2].Index++ },
		"fingerprint":         func(_ *member, s *wire.Spend) { s.Fingerprints[1][0]++ },
		"offset":              func(_ *member, s *wire.Spend) { s.Offset++ },
		"order":               func(_ *member, s *wire.Spend) { slices.Reverse(s.Items) },
		"round":               func(_ *member, s *wire.Spend) { s.Items[1].Turn.Round++ },
		"ballot":              func(_ *member, s *wire.Spend) { s.Items[1].Turn.Serial++ },
		"declaration":         func(_ *member, s *wire.Spend) { s.Items[1].Turn.Seats = 0b11110 },
	} {
		m := newMember(t)
		s := m.batch(1)
		m.party.Share.Point = s.Commitments[0].D
		held := make([]frost.Fingerprint, 2) // they would otherwise stand in for the inputs that they follow
		s.Fingerprints = held
		change(m, s)
		leasedTo(m.coordinator, s).Fingerprints = held
		claim := m.spend(s).Claim
		if twin, known := claims[claim]; known {
			t.Errorf("changing %s gives the same claim as changing %s", input, twin)
		}
		claims[claim] = input
	}
}

func TestAMemberWitnessesItsPeersNoncesToo(t *testing.T) {
	m := newMember(t)
	m.spend(m.batch(1))
	m.stockUp(m.lane)
	m.leased = m.leaseFrom(m.lane, 2)[0]
	s := m.batch(2)
	s.Blocks[1].Index, s.Blocks[2].Index = 1, 1
	if m.spend(s) != nil {
		t.Error("party 4's nonces were granted twice")
	}
}

func TestAClaimedNonceIsNeverClaimedAgain(t *testing.T) {
	for fate, first := range map[string]func(*member){
		"signed":  func(m *member) { m.vouch(m.spend(m.batch(1)), 2, 3, 4) },
		"pending": func(m *member) { m.spend(m.batch(1)) },
		"lost":    func(m *member) { m.spend(m.batch(1)); m.h.Advance(time.Minute); m.Tick() },
		"refused": func(m *member) { m.busy = true; m.spend(m.batch(1)); m.busy = false },
	} {
		m := newMember(t)
		first(m)
		overlapping := m.batch(3)
		overlapping.Offset++
		for _, s := range []*wire.Spend{m.batch(1), m.batch(2), overlapping} {
			if m.spend(s) != nil {
				t.Errorf("a %s batch's nonces were claimed under ticket %d", fate, s.Ticket)
			}
		}
	}
}

func TestACoordinatorIsChargedForRecordsThatBringNoNewName(t *testing.T) {
	m := newMember(t)
	for ticket, want := range []int{0, 2} { // the same two names, twice
		s := m.batch(wire.Ticket(ticket))
		s.Offset, s.Items, s.Tags = 2*uint32(ticket), m.batch(0).Items, m.batch(0).Tags
		if m.spend(s); m.wasted != want {
			t.Errorf("it is charged for %d requests, not %d", m.wasted, want)
		}
	}
	m.full = true
	s, length := m.batch(2), m.Journal.Length()
	if s.Offset = 4; m.spend(s) != nil || m.Journal.Length() != length {
		t.Error("a batch is recorded though there is no room for its coordinator")
	}
}

func TestEachRequestGetsAPairOfItsOwn(t *testing.T) {
	m := newMember(t)
	shares := map[frost.Share]bool{}
	for ticket := range wire.Ticket(2) {
		s := m.batch(ticket)
		s.Offset, s.Commitments[1] = 2*uint32(ticket), s.Commitments[0]
		m.vouch(m.spend(s), 2, 3, 4, 2, 3, 4)
		m.wantShares(2, "with each receipt twice")
		for _, share := range sent[*wire.Shares](m)[0].Shares {
			shares[share] = true
		}
	}
	if len(shares) != 4 {
		t.Errorf("four requests that differ only in their nonce gave %d different shares", len(shares))
	}
}

func TestAShareNeedsEveryMembersAdmission(t *testing.T) {
	m := newMember(t)
	receipt := m.spend(m.batch(1))
	partial := *receipt
	partial.Granted = wire.NewBits(2)
	partial.Granted.Set(0)
	m.vouch(receipt, 2, 3)
	m.vouch(&partial, 4)
	m.wantShares(1, "with one name not admitted by a peer")

	m = newMember(t)
	s := m.batch(1)
	s.Tags[1][0]++
	if receipt := m.spend(s); !receipt.Granted.Has(0) || receipt.Granted.Has(1) {
		t.Error("the receipt does not say which names were admitted")
	}
}

func (m *member) ask(purpose wire.Purpose, it *wire.Item, turn wire.Turn) wire.Finding {
	q := wire.Question{Subject: it.Subject, Purpose: purpose, MessageHash: sha256.Sum256(it.Message), Turn: turn}
	m.Book.Answer(m.coordinator, &wire.Inquiry{Questions: []wire.Question{q}})
	findings := sent[*wire.Findings](m)
	return findings[len(findings)-1].Findings[0]
}

func TestAShareThatWasOutbidComesWithNoPromise(t *testing.T) {
	m := newMember(t)
	s := m.batch(1)
	receipt := m.spend(s)
	m.ask(wire.Prepare, &s.Items[1], wire.Turn{Round: 2})
	m.vouch(receipt, 2, 3, 4)
	m.wantShares(2, "with one name outbid meanwhile")
	if pasts := sent[*wire.Shares](m)[0].Pasts; len(pasts) != 1 || pasts[0].Item != 1 || !pasts[0].Outbid {
		t.Errorf("the shares came with %+v", pasts)
	}
	for i := range s.Items {
		if !m.ask(wire.Cancel, &s.Items[i], wire.Turn{}).Signed {
			t.Errorf("the share of item %d is forgotten", i)
		}
	}
}

func TestACancelOvertakesSharesThatAreBeingComputed(t *testing.T) {
	m := newMember(t)
	s := m.batch(1)
	receipt := m.spend(s)
	m.vouch(receipt, 2, 3)
	last, verified := m.receiptFrom(4, seedOf(4), receipt)
	m.Receipt(last, receipt, verified)
	m.wantShares(0, "before the job has run")
	if f := m.ask(wire.Cancel, &s.Items[1], wire.Turn{}); f.Signed {
		t.Errorf("the cancel found %+v", f)
	}
	m.h.Run()
	m.wantShares(1, "with one name cancelled meanwhile")
	if reply := sent[*wire.Shares](m)[0]; !slices.Equal(reply.Verdicts, []wire.Verdict{wire.Released, wire.Cancelled}) || len(reply.Keys) != 1 {
		t.Errorf("the answer is %+v", reply)
	}
}

func TestASpendThatFailsLeavesItsNamesFreeAndUnsigned(t *testing.T) {
	m := newMember(t)
	s := m.batch(1)
	m.spend(s)
	m.Forget(m.coordinator)
	if f := m.ask(wire.Match, &s.Items[0], wire.Turn{}); f.Flying || f.Signed {
		t.Errorf("a lookup got %+v", f)
	}
	rival := m.batch(1)
	rival.Ticket, rival.Offset, rival.Items[0].Turn.Serial, rival.Items[1].Turn.Serial = 2, 2, 2, 2
	m.vouch(m.spend(rival), 2, 3, 4)
	m.wantShares(2, "for another ballot, after the first spend was given up")
}

func TestASpendIsCheckedAgainUnderAPolicyThatCameMeanwhile(t *testing.T) {
	m := newMember(t)
	m.h.Run() // so that the spend's job is the next
	m.Spend(m.coordinator, leasedTo(m.coordinator, m.batch(1)))
	m.h.Step() // the job
	m.party.Gate = &checktest.Gate{}
	if m.h.Run(); sent[*wire.Receipt](m)[0].Granted.Has(0) {
		t.Error("a revoked client's request was admitted")
	}
}

func TestLeasingAndDroppingCannotDrainThePool(t *testing.T) {
	m := newMember(t)
	leased := 1
	for range 2 * lane.Allowance {
		m.h.Outbox = nil
		m.stockUp(m.lane)
		m.Lanes.Lease(m.coordinator, &wire.Lease{Lane: m.lane.ID(), Done: uint64(leased), Want: uint64(leased) + 1})
		leased += len(sent[*wire.Leased](m))
	}
	if leased != lane.Allowance {
		t.Errorf("a coordinator that signed nothing was leased %d blocks", leased)
	}
}

func TestANewLaneIsLeasedABlockThoughTheAllowanceIsSpent(t *testing.T) {
	m := newMember(t)
	var done uint64
	spendAllowance := func() {
		for range 2 * lane.Allowance {
			done++
			m.stockUp(m.lane)
			m.Lanes.Lease(m.coordinator, &wire.Lease{Lane: m.lane.ID(), Done: done, Want: done + 1})
		}
	}
	other := m.laneAt(1)
	ask := &wire.Lease{Lane: other.ID(), Want: 2}
	m.Lanes.Lease(m.coordinator, ask) // while the lane has no stock
	m.h.Advance(lane.Trickle)
	spendAllowance()
	m.h.Outbox = nil
	m.stockUp(other)
	m.Lanes.Lease(m.coordinator, ask)
	if leased := len(sent[*wire.Leased](m)); leased != 1 {
		t.Errorf("the new lane was leased %d blocks", leased)
	}
}

func TestACoordinatorCannotBurnBlocksLeasedToOthers(t *testing.T) {
	for name, forge := range map[string]func(*member, *wire.Spend){
		"another's lease tag": func(_ *member, s *wire.Spend) { leasedTo(ident.Peer{Coordinator: 2}, s) },
		"an earlier incarnation's lease tag": func(_ *member, s *wire.Spend) {
			leasedTo(ident.Peer{Coordinator: 1, Incarnation: ident.Incarnation{1}}, s)
		},
		"another block's lease tag": func(m *member, s *wire.Spend) {
			s.Blocks[3].Index++
			leasedTo(m.coordinator, s).Blocks[3].Index--
		},
		"an empty lease tag": func(m *member, s *wire.Spend) { leasedTo(m.coordinator, s).LeaseTags[2] = ident.Tag{} },
		"too few lease tags": func(m *member, s *wire.Spend) { s.LeaseTags = leasedTo(m.coordinator, s).LeaseTags[:3] },
	} {
		m := newMember(t)
		s := m.batch(1)
		if forge(m, s); m.spend(s) != nil {
			t.Errorf("a batch with %s got a receipt", name)
		}
		if m.spend(m.batch(2)) == nil {
			t.Errorf("a batch with %s burned the blocks that it named", name)
		}
	}
}

func TestOneApprovalEarnsOneNonce(t *testing.T) {
	m := newMember(t)
	leased := 1
	for ticket := range wire.Ticket(2 * lane.Allowance) {
		s := m.batch(0)
		s.Ticket, s.Commitments, s.Tags = ticket, m.leased.Commitments, make([]ident.Tag, testBlockSize)
		s.Items = slices.Repeat(s.Items[:1], testBlockSize)
		for i := 1; i < len(s.Blocks); i++ {
			s.Blocks[i].Index = uint32(ticket)
		}
		m.spend(leasedTo(m.coordinator, s))
		m.h.Outbox = nil
		m.stockUp(m.lane)
		m.Lanes.Lease(m.coordinator, &wire.Lease{Lane: m.lane.ID(), Done: uint64(leased), Want: uint64(leased) + 1})
		for _, m.leased = range sent[*wire.Leased](m) {
			leased++
		}
	}
	if leased != lane.Allowance {
		t.Errorf("a coordinator that repeated one request was leased %d blocks", leased)
	}
}

func TestACoordinatorsIncarnationsShareOneTrickle(t *testing.T) {
	m := newMember(t)
	for i := range byte(8) {
		m.Lanes.Lease(ident.Peer{Coordinator: 2, Incarnation: ident.Incarnation{i}}, &wire.Lease{Lane: m.lane.ID(), Want: 1})
	}
	m.h.Advance(lane.Trickle)
	other := m.laneAt(1)
	for done := range uint64(lane.Allowance) {
		m.stockUp(other)
		m.Lanes.Lease(ident.Peer{Coordinator: 2}, &wire.Lease{Lane: other.ID(), Done: done, Want: done + 1})
	}
	m.h.Outbox = nil
	for range 8 {
		m.stockUp(m.lane)
	}
	if got := len(sent[*wire.Leased](m)); got != 1 {
		t.Errorf("with its allowance used up, a coordinator was leased %d blocks at once", got)
	}
}

func TestABatchWithAWrongFingerprintIsRefusedWhole(t *testing.T) {
	m := newMember(t)
	s := leasedTo(m.coordinator, m.batch(1))
	s.Fingerprints[1][0]++
	m.vouch(m.spend(s), 2, 3, 4)
	m.wantShares(0, "with a wrong fingerprint")
	if replies := sent[*wire.Shares](m); len(replies) != 1 || replies[0].Fault != wire.FaultInvalid {
		t.Errorf("the coordinator was told %+v", replies)
	}
}

// damagedKeys has a share for the key that starts with 8, which has changed since it was checked.
type damagedKeys struct{ *checktest.Party }

func (d damagedKeys) Find(key ident.Key) *keys.Share {
	if key[0] == 8 {
		return &keys.Share{Secret: frost.NewKeyShare([32]byte{1}), Bond: d.Share.Bond}
	}
	return d.Party.Find(key)
}

func TestADamagedKeyShareIsReportedAndSpoilsNoOtherRequest(t *testing.T) {
	m, reports := newMember(t), 0
	m.Checker.Keys, m.Damaged = damagedKeys{m.party}, func() { reports++ }
	s := m.batch(1)
	s.Items[0].Key[0] = 8
	m.vouch(m.spend(s), 2, 3, 4)
	if replies := sent[*wire.Shares](m); reports != 1 || !slices.Equal(replies[0].Verdicts, []wire.Verdict{wire.Withheld, wire.Released}) {
		t.Errorf("after %d reports, the coordinator was told %+v", reports, replies[0])
	}
}

func TestABatchWaitsForItsKeysAndHoldsUpNoOther(t *testing.T) {
	for _, looked := range []bool{true, false} {
		m := newMember(t)
		cold := m.batch(1)
		cold.Items[0].Key = checktest.Cold
		m.spend(cold)
		other := m.batch(2)
		other.Offset = cold.Offset + uint32(len(cold.Items))
		other.Commitments = slices.Clone(m.leased.Commitments[2:4])
		m.vouch(m.spend(other), 2, 3, 4)
		if replies := sent[*wire.Shares](m); len(replies) != 1 || replies[0].Ticket != other.Ticket || len(replies[0].Shares) != 2 {
			t.Fatalf("while a key is read, the coordinator is told %+v", replies)
		}
		m.h.Outbox = nil
		m.party.Loading[0](looked)
		m.h.Run()
		replies := sent[*wire.Shares](m)
		refused := len(replies) == 1 && replies[0].Fault == wire.FaultBusy && replies[0].Verdicts == nil
		if refused == looked || looked && m.ledger(cold.Lane).spends[cold.Ticket].keys[0] == nil {
			t.Errorf("with the key read (%t), the coordinator is told %+v", looked, replies)
		}
	}
}
