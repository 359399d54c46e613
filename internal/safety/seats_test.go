package safety

import (
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/wire"
)

var (
	seatHolder = ident.Peer{Party: 1, Incarnation: ident.Incarnation{1}}
	seatOwner  = ident.Peer{Party: 7, Incarnation: ident.Incarnation{7}}
	firstPair  = ident.Span{Count: 1}
)

func noSeats() *Seats { return NewSeats(seatHolder, ident.Cluster{Threshold: 4, Parties: 7}) }

// reserveAt is a reserve of seatOwner's that lists the given seat of seatHolder's.
func reserveAt(number uint64) ident.Panel {
	p := ident.Panel{Kind: ident.KindReserve, Owner: seatOwner.Party}
	for party := range ident.Party(5) {
		p.Seats = append(p.Seats, ident.Seat{Party: party + 1, Incarnation: ident.Incarnation{byte(party + 1)}, Number: number})
	}
	return p
}

func seatedReserve(ss *Seats) *Seat {
	return ss.Join(seatOwner, reserveAt(ss.Open(seatOwner, ident.KindReserve).number))
}

func TestASeatGrantsOnlyBetweenJoinAndDrop(t *testing.T) {
	ss := noSeats()
	seat, drops := ss.Open(seatOwner, ident.KindReserve), 0
	seat.OnDrop = func() { drops++ }
	if seat.free(firstPair) || seat.grant(firstPair) {
		t.Error("it granted before it joined")
	}
	if ss.Join(seatOwner, reserveAt(seat.number)) != seat || !seat.grant(firstPair) || seat.grant(firstPair) {
		t.Error("it did not grant exactly once")
	}
	other := reserveAt(seat.number)
	other.Seats[1].Number++
	if ss.Join(seatOwner, other) != nil || ss.Join(seatOwner, seat.panel) != nil {
		t.Error("it joined twice")
	}
	ss.Drop(seat)
	ss.Drop(seat)
	if seat.grant(ident.Span{Offset: 1, Count: 1}) || ss.reserve(seat.id, seatOwner.Party) != nil || ss.Join(seatOwner, seat.panel) != nil || drops != 1 {
		t.Errorf("it came back after %d drops", drops)
	}
	if ss.Open(seatOwner, ident.KindReserve).number == seat.number {
		t.Error("its number was used again")
	}
}

func TestARefusedClaimBurnsAllItsSpans(t *testing.T) {
	seat := seatedReserve(noSeats())
	before, after := ident.Span{Offset: 5, Count: 1}, ident.Span{Offset: 9, Count: 1}
	if !seat.grant(firstPair) || seat.grant(before, firstPair, after) || seat.free(before) || seat.free(after) {
		t.Error("part of a refused claim is still free")
	}
}

func TestOnlyWhoeverOpenedASeatMayJoinIt(t *testing.T) {
	for name, change := range map[string]func(requester *ident.Peer, p *ident.Panel){
		"another requester":   func(r *ident.Peer, p *ident.Panel) { r.Party, p.Owner = 6, 6 },
		"another owner":       func(_ *ident.Peer, p *ident.Panel) { p.Owner = 6 },
		"another kind":        func(_ *ident.Peer, p *ident.Panel) { p.Kind, p.Owner = ident.KindStamp, 0 },
		"another cell":        func(_ *ident.Peer, p *ident.Panel) { p.Cell = 1 },
		"another incarnation": func(_ *ident.Peer, p *ident.Panel) { p.Seats[0].Incarnation[5]++ },
		"an unopened seat":    func(_ *ident.Peer, p *ident.Panel) { p.Seats[0].Number++ },
		"too few seats":       func(_ *ident.Peer, p *ident.Panel) { p.Seats = p.Seats[:4] },
	} {
		ss := noSeats()
		requester, panel := seatOwner, reserveAt(ss.Open(seatOwner, ident.KindReserve).number)
		if change(&requester, &panel); ss.Join(requester, panel) != nil {
			t.Errorf("joined with %s", name)
		}
	}
	if ss := noSeats(); ss.reserve(seatedReserve(ss).id, 6) != nil {
		t.Error("a party found the seat of another's reserve")
	}
}

func TestAGreedyRequesterLosesOnlyItsOwnIdleSeats(t *testing.T) {
	ss := noSeats()
	used, idle, others := seatedReserve(ss), seatedReserve(ss), ss.Open(ident.Peer{Party: 2}, ident.KindReserve)
	var unjoined []*Seat
	for i := range byte(100) {
		ss.reserve(used.id, seatOwner.Party)
		seatedReserve(ss)
		unjoined = append(unjoined, ss.Open(ident.Peer{Party: 3, Incarnation: ident.Incarnation{i}}, ident.KindReserve))
	}
	if used.Dropped() || !idle.Dropped() || others.Dropped() || !unjoined[99-maxUnjoined].Dropped() || len(ss.byPanel) != maxReserves {
		t.Errorf("dropped: used %v, idle %v, another's %v; %d are left", used.Dropped(), idle.Dropped(), others.Dropped(), len(ss.byPanel))
	}
}

func keysAs(party ident.Party, random byte) (*Channels, ident.Peer) {
	keys := NewChannels(&seal.Key{1: random})
	return keys, ident.Peer{Party: party, Incarnation: keys.Incarnation()}
}

func TestAReceiptHoldsForOneClaimOnOnePath(t *testing.T) {
	a, peerA := keysAs(1, 1)
	b, peerB := keysAs(2, 2)
	heir, peerHeir := keysAs(2, 3)
	issue := func() *wire.Receipt {
		r := &wire.Receipt{Ticket: 1, Kind: wire.ClaimDraw, Granted: wire.Bits{1}, JournalLength: 5}
		a.Issue(peerA, peerB, r)
		return r
	}
	if !b.Authentic(peerA, peerB, issue()) {
		t.Fatal("a true receipt was refused")
	}
	renamed, abroad := peerA, peerA
	renamed.Party, abroad.Cell = 3, 1
	for name, accepted := range map[string]bool{
		"by its issuer":            a.Authentic(peerB, peerA, issue()),
		"by the recipient's heir":  heir.Authentic(peerA, peerHeir, issue()),
		"from another incarnation": b.Authentic(peerHeir, peerB, issue()),
		"from another party":       b.Authentic(renamed, peerB, issue()),
		"from another cell":        b.Authentic(abroad, peerB, issue()),
		"from a weak key":          b.Authentic(ident.Peer{Party: 1}, peerB, &wire.Receipt{}),
	} {
		if accepted {
			t.Errorf("accepted %s", name)
		}
	}
	encoded := wire.Append(nil, issue())
	for bit := range 8 * len(encoded) {
		encoded[bit/8] ^= 1 << (bit % 8)
		m, _ := wire.Decode(encoded)
		if changed, ok := m.(*wire.Receipt); ok && b.Authentic(peerA, peerB, changed) {
			t.Errorf("accepted with bit %d changed", bit)
		}
		encoded[bit/8] ^= 1 << (bit % 8)
	}
}

func TestAnIncarnationPrintsOnlyItsName(t *testing.T) {
	in := Start(Config{Secret: &seal.Key{1}})
	name := in.Self().Incarnation.String()
	if got := fmt.Sprintf("%v %+v %#v %x %v", in, in, in, in, in.LogValue()); got != strings.Repeat(name+" ", 4)+name {
		t.Errorf("printed as %s", got)
	}
}
