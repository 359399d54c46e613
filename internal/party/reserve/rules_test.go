package reserve

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

const testChunks = 3

var fourOfSeven = ident.Cluster{Threshold: 4, Parties: 7}

// witnesses is parties 2 to 7.
type witnesses struct {
	peers [8]ident.Peer
	seats [8]*safety.Incarnation
	lives [8]byte
}

func seedOf(p ident.Party, life byte) *seal.Key { return &seal.Key{1: byte(p), 2: life} }

func incarnate(p ident.Party, life byte) *safety.Incarnation {
	return safety.Clone(safety.Config{Cluster: fourOfSeven, Party: p, Secret: &seal.Key{}}, seedOf(p, life))
}

func (ws *witnesses) restart(parties ...ident.Party) {
	for _, p := range parties {
		ws.lives[p]++
		ws.seats[p] = incarnate(p, ws.lives[p])
		ws.peers[p] = ws.seats[p].Self()
	}
}

// owner is one incarnation of party 1.
type owner struct {
	*Reserve
	*witnesses
	h    *hosttest.Host
	disk *memdisk.Disk
	// tamper, if set, delivers each receipt, or whatever it likes instead.
	tamper func(from ident.Peer, r *wire.Receipt)
	// slanderer reports every chunk as claimed.
	slanderer ident.Party
}

func startOwner(ws *witnesses, life byte, disk *memdisk.Disk) *owner {
	o := &owner{witnesses: ws, h: hosttest.New(uint64(life)), disk: disk}
	o.Reserve = Open(Config{
		Host: o.h, Disk: disk, Box: seal.NewBox(&seal.Key{}, 1, 0),
		Incarnation: incarnate(1, life), Cluster: fourOfSeven,
		Links: presence.NewLinks(o.h, func(*presence.Link) wire.Beat { return wire.Beat{} }), BlockSize: 1, ChunkBlocks: 1,
		Room: func() int64 { return 1 << 30 },
	})
	o.run(time.Second)
	return o
}

// stocked is an owner whose reserve has six witnesses, and chunks of one pair.
func stocked(t *testing.T) *owner {
	ws := &witnesses{}
	ws.restart(2, 3, 4, 5, 6, 7)
	o := startOwner(ws, 1, memdisk.New(func() time.Time { return time.Time{} }))
	for range testChunks {
		o.Make(func() {})
	}
	if o.run(time.Second); !o.Status().Whole || o.Status().Nonces != testChunks {
		t.Fatalf("the reserve is %+v", o.Status())
	}
	return o
}

func (o *owner) fork(life byte) *owner { return startOwner(o.witnesses, life, o.disk.Snapshot()) }

func (o *owner) run(d time.Duration) {
	for range d / presence.Period {
		for _, l := range o.Links.All() {
			if o.peers[l.Peer.Party] != l.Peer {
				o.Links.Down(l.Peer)
			}
		}
		for _, peer := range o.peers[2:] {
			if o.Links.Find(peer) == nil {
				o.Links.Up(peer)
			}
		}
		o.deliver()
		o.h.Advance(presence.Period)
		o.Links.Tick()
		o.Tick()
	}
	o.deliver()
}

func (o *owner) deliver() {
	for o.h.Run(); len(o.h.Outbox) > 0; o.h.Run() {
		sent := o.h.Outbox[0]
		if o.h.Outbox = o.h.Outbox[1:]; o.peers[sent.To.Party] == sent.To {
			o.answer(sent.To, sent.Message)
		}
	}
}

func (o *owner) answer(peer ident.Peer, message wire.Message) {
	switch seats := o.seats[peer.Party]; m := message.(type) {
	case *wire.Beat:
		o.Links.Take(o.Links.Find(peer), &wire.Beat{Sent: m.Sent, Echo: m.Sent, Next: time.Second})
	case *wire.OpenSeat:
		o.Opener.Opened(peer, &wire.SeatOpened{Ticket: m.Ticket, Number: seats.Seats().Open(o.self, m.Kind).Number()})
	case *wire.Join:
		if seats.Seats().Join(o.self, m.Panel) != nil {
			o.Opener.Joined(peer, &wire.Joined{Ticket: m.Ticket})
		}
	case *wire.Survey:
		report := seats.Survey(o.self, m)
		if peer.Party == o.slanderer {
			report.Free = nil
		}
		o.Surveyed(peer, report)
	case *wire.Withdrawal:
		if o.tamper != nil {
			o.tamper(peer, seats.Witness(o.self, m))
		} else {
			o.hear(peer, seats.Witness(o.self, m))
		}
	}
}

// hear has the latest life of a party authenticate a receipt, whatever it says.
func (o *owner) hear(from ident.Peer, r *wire.Receipt) {
	keys := safety.NewChannels(seedOf(from.Party, o.lives[from.Party]))
	from.Incarnation = keys.Incarnation()
	keys.Issue(from, o.self, r)
	o.Receipt(r.Ticket, o.Incarnation.Verify(from, r))
}

// draws reports whether the oldest chunk came out.
func (o *owner) draws() (out bool) {
	o.Draw(ident.PanelID{1}, func() {}, func(blocks []*lane.Block) { out = len(blocks) > 0 })
	o.run(2 * claimPatience)
	return out
}

func TestADrawNeedsFiveSeats(t *testing.T) {
	for instead, fifth := range map[string]func(*owner, ident.Peer, *wire.Receipt){
		"":           func(o *owner, from ident.Peer, r *wire.Receipt) { o.hear(from, r) },
		"silence":    func(*owner, ident.Peer, *wire.Receipt) {},
		"a repeat":   func(o *owner, _ ident.Peer, r *wire.Receipt) { o.hear(o.peers[2], r) },
		"a refusal":  func(o *owner, from ident.Peer, r *wire.Receipt) { r.Granted = nil; o.hear(from, r) },
		"a mismatch": func(o *owner, from ident.Peer, r *wire.Receipt) { r.Claim[0]++; o.hear(from, r) },
		"a stranger": func(o *owner, from ident.Peer, r *wire.Receipt) { o.lives[from.Party]++; o.hear(from, r) },
	} {
		o := stocked(t)
		o.tamper = func(from ident.Peer, r *wire.Receipt) {
			if from.Party == 6 {
				fifth(o, from, r)
			} else if from.Party < 6 {
				o.hear(from, r)
			}
		}
		if got := o.draws(); got != (instead == "") {
			t.Errorf("with %q in place of the fifth grant, drawn = %t", instead, got)
		}
	}
}

func TestTwoIncarnationsOfOneDiskCannotDrawOneChunk(t *testing.T) {
	o := stocked(t)
	twin := o.fork(2)
	if twin.NextDraw() != 1 || !o.draws() || twin.draws() {
		t.Error("the chunk did not go to the first incarnation alone")
	}
}

func TestAWithdrawalNamesItsDrawerAndTarget(t *testing.T) {
	claims := map[ident.Digest]bool{}
	for i, c := range []struct {
		by ident.Incarnation
		wire.Withdrawal
	}{
		{}, {by: ident.Incarnation{1}}, {Withdrawal: wire.Withdrawal{Target: ident.PanelID{1}}},
		{Withdrawal: wire.Withdrawal{Kind: wire.ClaimMove}}, {Withdrawal: wire.Withdrawal{Spans: make([]ident.Span, 1)}},
	} {
		receipt := incarnate(2, 1).Witness(ident.Peer{Incarnation: c.by}, &c.Withdrawal)
		if claims[receipt.Claim] = true; len(claims) != i+1 {
			t.Fatalf("case %d repeats a claim", i)
		}
	}
}

func TestAMoveTakesOnlyWhatTheOldPanelGrants(t *testing.T) {
	o := stocked(t)
	old, want := o.id, spansOf(o.chunks[1:])
	if !o.fork(2).draws() {
		t.Fatal("the fork drew nothing")
	}
	o.surveyAt = time.Hour // so that only the move can find out
	o.restart(7)
	if o.run(time.Second); o.id == old || !slices.Equal(spansOf(o.chunks), want) {
		t.Errorf("the reserve holds %v, want %v in a new panel", spansOf(o.chunks), want)
	}
}

func TestAMovedChunkIsGoneFromTheOldPanel(t *testing.T) {
	o := stocked(t)
	old, spans := o.id, spansOf(o.chunks)
	o.restart(7)
	o.run(time.Second)
	if o.Status().Nonces != testChunks || o.id == old {
		t.Fatalf("the reserve is %+v", o.Status())
	}
	if o.seats[2].Witness(o.self, &wire.Withdrawal{Kind: wire.ClaimDraw, Panel: old, Spans: spans}).Granted.Has(0) {
		t.Error("the old panel would still grant it")
	}
}

func TestAReserveDiesWithTwoOfItsSeats(t *testing.T) {
	o := stocked(t)
	o.restart(6, 7)
	if o.run(5 * time.Second); !o.Status().Whole || o.Pairs() != 0 {
		t.Errorf("the reserve is %+v", o.Status())
	}
}

func TestOneWitnessCannotBurnAReserve(t *testing.T) {
	o := stocked(t)
	o.moveAt = time.Hour // with five seats left, each one's word weighs most
	o.restart(7)
	o.slanderer = 3
	if o.run(10 * time.Second); o.Pairs() != testChunks {
		t.Errorf("%d pairs are left", o.Pairs())
	}
}

func TestADeedWithoutCustodyOpensAndGivesNothingOut(t *testing.T) {
	o := stocked(t)
	plain := codec.Append(nil, (&deed{old: true, panel: o.panel, chunks: o.chunks}).fields)
	if err := o.disk.Replace(deedFile, o.Box.Seal(nil, oldDeedKind, nil, plain)); err != nil {
		t.Fatal(err)
	}
	if heir := o.fork(2); heir.Pairs() != testChunks || heir.draws() {
		t.Errorf("the reserve is %+v", heir.Status())
	}
}
