package reserve_test

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/party/reserve"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

const (
	chunkPairs = 2 * 2
	stocked    = 4 * chunkPairs
)

var fourOfSeven = ident.Cluster{Threshold: 4, Parties: 7}

// bench is parties 2 to 7, as witnesses of party 1's reserve.
type bench struct {
	*testing.T
	starts byte
	peers  [8]ident.Peer
	seats  [8]*safety.Incarnation
	keys   [8]*safety.Channels
	// down parties do not beat. Mute ones beat and do not answer. Deniers say that all is taken.
	down, mute, deniers ident.PartySet
}

func newBench(t *testing.T) *bench {
	b := &bench{T: t}
	for p := range fourOfSeven.Everyone().Without(1).All() {
		b.restart(p)
	}
	return b
}

func (b *bench) incarnate(p ident.Party) *safety.Incarnation {
	b.starts++
	return safety.Clone(safety.Config{Cluster: fourOfSeven, Party: p, Secret: &seal.Key{2}}, &seal.Key{1: b.starts})
}

func (b *bench) restart(p ident.Party) {
	b.seats[p] = b.incarnate(p)
	b.peers[p], b.keys[p] = b.seats[p].Self(), safety.NewChannels(&seal.Key{1: b.starts})
}

// keeper is one incarnation of party 1.
type keeper struct {
	*reserve.Reserve
	bench *bench
	host  *hosttest.Host
	disk  *memdisk.Disk

	room int64
}

func (b *bench) start(disk *memdisk.Disk) *keeper {
	self := b.incarnate(1)
	k := &keeper{bench: b, host: hosttest.New(uint64(b.starts)), disk: disk, room: 1 << 30}
	k.Reserve = reserve.Open(reserve.Config{
		Host: k.host, Disk: disk, Box: seal.NewBox(&seal.Key{1}, 1, 0), Incarnation: self, Cluster: fourOfSeven,
		Links: presence.NewLinks(k.host, func(*presence.Link) wire.Beat { return wire.Beat{} }), BlockSize: 2, ChunkBlocks: 2,
		Room: func() int64 { return k.room },
	})
	return k
}

func (b *bench) stock() *keeper {
	k := b.start(memdisk.New(nil))
	for k.pass(time.Second); k.Pairs() < stocked; k.host.Run() {
		k.Make(func() {})
	}
	k.pass(time.Second)
	k.expect("when stocked", stocked)
	return k
}

func (k *keeper) pass(d time.Duration) {
	for range d / presence.Period {
		k.host.Advance(presence.Period)
		for _, peer := range k.bench.peers[2:] {
			if k.Links.Find(peer) == nil {
				k.Links.Up(peer)
			}
		}
		k.Links.Tick()
		k.Tick()
		for k.host.Run(); len(k.host.Outbox) > 0; k.host.Run() {
			sent := k.host.Outbox[0]
			k.host.Outbox = k.host.Outbox[1:]
			k.answer(sent.To, sent.Message)
		}
	}
}

func (k *keeper) answer(from ident.Peer, message wire.Message) {
	b, p, self := k.bench, from.Party, k.Incarnation.Self()
	if from != b.peers[p] || b.down.Has(p) || b.mute.Has(p) && message.Type() != wire.TypeBeat {
		return
	}
	switch m := message.(type) {
	case *wire.Beat:
		k.Links.Take(k.Links.Find(from), &wire.Beat{Sent: k.host.Now(), Echo: m.Sent, Next: m.Next})
	case *wire.OpenSeat:
		k.Opener.Opened(from, &wire.SeatOpened{Ticket: m.Ticket, Number: b.seats[p].Seats().Open(self, m.Kind).Number()})
	case *wire.Join:
		b.seats[p].Seats().Join(self, m.Panel)
		k.Opener.Joined(from, &wire.Joined{Ticket: m.Ticket})
	case *wire.Withdrawal:
		receipt := b.seats[p].Witness(self, m)
		if b.deniers.Has(p) {
			receipt.Granted = nil
			b.keys[p].Issue(from, self, receipt)
		}
		k.Receipt(m.Ticket, k.Incarnation.Verify(from, receipt))
		k.Receipt(m.Ticket, k.Incarnation.Verify(from, receipt)) // a second copy must count for nothing
	case *wire.Survey:
		report := b.seats[p].Survey(self, m)
		if b.deniers.Has(p) {
			report.Free = nil
		}
		k.Surveyed(from, report)
		k.Surveyed(from, report)
	}
}

// draw returns the number of blocks that one draw yields.
func (k *keeper) draw() (blocks int) {
	k.bench.Helper()
	if k.NextDraw() != chunkPairs {
		k.bench.Fatalf("no chunk can be drawn: %+v", k.Status())
	}
	k.Draw(ident.PanelID{1}, func() {}, func(drawn []*lane.Block) { blocks += len(drawn) })
	k.pass(4 * time.Second)
	return blocks
}

func (k *keeper) expect(when string, pairs int) {
	k.bench.Helper()
	if s := k.Status(); s.Nonces != pairs || s.Unconfirmed != 0 {
		k.bench.Errorf("%s: %+v, not %d nonces", when, s, pairs)
	}
}

func TestADrawTakesFiveSeats(t *testing.T) {
	for _, c := range []struct {
		mute, deniers ident.PartySet
		blocks        int
	}{{0, 0, 2}, {1 << 2, 0, 2}, {0, 1 << 2, 2}, {1<<2 | 1<<3, 0, 0}, {1 << 2, 1 << 3, 0}} {
		b := newBench(t)
		k := b.stock()
		b.mute, b.deniers = c.mute, c.deniers
		if got := k.draw(); got != c.blocks {
			t.Errorf("with %v mute and %v refusing, %d blocks came", c.mute, c.deniers, got)
		}
		k.expect("after the draw", stocked-chunkPairs)
		if files := len(k.disk.Files()); files != 1+3 {
			t.Errorf("%d files are left", files)
		}
	}
}

func TestALateDrawIsReportedAndHoldsOthersBack(t *testing.T) {
	b := newBench(t)
	k, late := b.stock(), false
	b.mute = 1<<2 | 1<<3
	k.Draw(ident.PanelID{1}, func() { late = true }, func([]*lane.Block) {})
	if k.pass(200 * time.Millisecond); !late || k.NextDraw() != 0 {
		t.Errorf("late %v, and the next draw is of %d", late, k.NextDraw())
	}
	b.mute = 0
	if k.pass(4 * time.Second); k.draw() != 2 {
		t.Error("draws did not resume")
	}
}

func TestARestoredDiskKeepsOnlyWhatItsWitnessesConfirm(t *testing.T) {
	b := newBench(t)
	k := b.stock()
	old := k.disk.Snapshot()
	k.draw()
	heir := b.start(old)
	if s := heir.Status(); s.Unconfirmed != stocked || heir.NextDraw() != 0 {
		t.Errorf("before anyone answered: %+v", s)
	}
	heir.pass(time.Second)
	heir.expect("once they have", stocked-chunkPairs)
	if heir.draw() != 2 {
		t.Error("it cannot carry on")
	}
}

func TestEachChunkGoesToOneOfTwoForks(t *testing.T) {
	b := newBench(t)
	k := b.stock()
	forks, blocks, tries := []*keeper{k, b.start(k.disk.Snapshot())}, 0, 0
	for ; forks[0].Pairs()+forks[1].Pairs() > 0; tries++ {
		for _, f := range forks {
			f.pass(time.Second)
		}
		for _, f := range forks {
			if f.NextDraw() > 0 {
				blocks += f.draw()
			}
		}
		if tries > 20 {
			t.Fatal("the reserve does not empty")
		}
	}
	if blocks != stocked/2 {
		t.Errorf("%d blocks came out of %d", blocks, stocked/2)
	}
}

func TestTheReserveOutlastsARollingRestart(t *testing.T) {
	b := newBench(t)
	k := b.stock()
	beforeMoves := k.disk.Snapshot()
	for p := range fourOfSeven.Everyone().Without(1).All() {
		b.restart(p)
		if k.pass(5 * time.Second); !k.Status().Whole {
			t.Fatalf("after party %d restarted: %+v", p, k.Status())
		}
		if p == 2 {
			stale := b.start(beforeMoves)
			stale.pass(5 * time.Second)
			stale.expect("a disk from before the move", 0)
		}
	}
	heir := b.start(k.disk)
	heir.pass(time.Second)
	heir.expect("after every party restarted", stocked)
	if heir.draw() != 2 {
		t.Error("a moved chunk cannot be drawn")
	}
}

func TestAbsentWitnessesAreWaitedForAndRestartedOnesAreNot(t *testing.T) {
	b := newBench(t)
	k := b.stock()
	b.down = 1<<2 | 1<<3
	if k.pass(10 * time.Second); k.NextDraw() != 0 || k.CanMake() {
		t.Error("it is in use with four witnesses")
	}
	b.down = 0
	k.pass(5 * time.Second)
	k.expect("when they are back", stocked)
	b.restart(2)
	b.restart(3)
	k.pass(5 * time.Second)
	k.expect("when two restart together", 0)
	if !k.Status().Whole || !k.CanMake() || len(k.disk.Files()) != 1 {
		t.Errorf("it does not start afresh: %+v, %v", k.Status(), k.disk.Files())
	}
}

func TestOneWitnessCannotBurnTheReserve(t *testing.T) {
	b := newBench(t)
	k := b.stock()
	b.deniers = 1 << 4
	k.pass(10 * time.Second)
	k.expect("with all up", stocked)
	b.down = 1 << 5
	k.pass(10 * time.Second)
	k.expect("with another down", stocked)
}

func TestDamageBurnsNoncesAndNothingElse(t *testing.T) {
	for i := range 5 {
		b := newBench(t)
		disk := b.stock().disk
		name := disk.Files()[i].Name
		disk.Corrupt(name, 999)
		k, blocks, want := b.start(disk), 0, stocked/2-2
		for k.pass(time.Second); k.Pairs() > 0; {
			blocks += k.draw()
		}
		if name == "reserve/deed" {
			want = 0
		}
		if blocks != want || !k.CanMake() {
			t.Errorf("with %s damaged, %d blocks came", name, blocks)
		}
	}
}

func TestAWitnessGrantsOnlyTheOwnersOwnSerials(t *testing.T) {
	in, owner := new(bench).incarnate(2), ident.Peer{Party: 1}
	seats := in.Seats()
	panel := ident.Panel{Kind: ident.KindReserve, Owner: 1}
	number := seats.Open(owner, ident.KindReserve).Number()
	for p := range fourOfSeven.Everyone().Without(1).All() {
		panel.Seats = append(panel.Seats, ident.Seat{Party: p, Incarnation: in.Self().Incarnation, Number: number})
	}
	seats.Join(owner, panel)
	granted := func(from ident.Party, kind wire.ClaimKind, of ident.Party) bool {
		m := &wire.Withdrawal{Kind: kind, Panel: panel.ID(), Spans: []ident.Span{{Block: ident.Block{Party: of}, Count: 1}}}
		return in.Witness(ident.Peer{Party: from}, m).Granted.Has(0)
	}
	if granted(3, wire.ClaimDraw, 1) || granted(3, wire.ClaimDraw, 3) || granted(1, wire.ClaimDraw, 3) || granted(1, wire.ClaimSpend, 1) {
		t.Error("a claim was granted that is not the owner's withdrawal")
	}
	if !granted(1, wire.ClaimMove, 1) || granted(1, wire.ClaimDraw, 1) {
		t.Error("a move and a draw did not exclude each other")
	}
}

func TestAReserveKeepsToItsRoom(t *testing.T) {
	k := newBench(t).start(memdisk.New(nil))
	k.room = 2*chunkPairs*128 + 100
	for k.pass(time.Second); k.CanMake() && k.Pairs() < stocked; k.host.Run() {
		k.Make(func() {})
	}
	k.pass(time.Second)
	k.expect("with room for two chunks", 2*chunkPairs)
}
