package safety

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/wire"
)

var fourOfSeven = ident.Cluster{Threshold: 4, Parties: 7}

func keysOf(p ident.Party, life byte) (*Channels, ident.Peer) {
	keys := NewChannels(&seal.Key{1: byte(p), 2: life})
	return keys, ident.Peer{Party: p, Incarnation: keys.Incarnation()}
}

// witnessing is party 2, and the owner of the reserves that it is asked to sit in.
func witnessing() (seats *Seats, owner ident.Peer) {
	_, self := keysOf(2, 0)
	_, owner = keysOf(1, 0)
	return NewSeats(self, fourOfSeven), owner
}

// reserveWith is a panel of party 1 that lists party 2's seat.
func reserveWith(seat *Seat, otherNumbers uint64) ident.Panel {
	panel := ident.Panel{Kind: ident.KindReserve, Owner: 1}
	for p := range fourOfSeven.Everyone().Without(1).All() {
		_, peer := keysOf(p, 0)
		panel.Seats = append(panel.Seats, ident.Seat{Party: p, Incarnation: peer.Incarnation, Number: otherNumbers})
	}
	panel.Seats[0].Number = seat.number
	return panel
}

func joined(t *testing.T, seats *Seats, owner ident.Peer) *Seat {
	t.Helper()
	seat := seats.Join(owner, reserveWith(seats.Open(owner, ident.KindReserve), 1))
	if seat == nil {
		t.Fatal("a new seat did not join")
	}
	return seat
}

func spanAt(birth int, start, count uint32) ident.Span {
	block := ident.Block{Party: 1, Birth: ident.PanelID{byte(birth), byte(birth >> 8)}, Index: start / ident.MaxBlockSize}
	return ident.Span{Block: block, Offset: start % ident.MaxBlockSize, Count: count}
}

func TestASeatJoinsOnePanelOnly(t *testing.T) {
	seats, owner := witnessing()
	seat := joined(t, seats, owner)
	for _, others := range []uint64{1, 2} {
		if seats.Join(owner, reserveWith(seat, others)) != nil {
			t.Error("the seat joined again")
		}
	}
}

func TestADroppedSeatRefusesForEver(t *testing.T) {
	seats, owner := witnessing()
	seat := joined(t, seats, owner)
	seats.Drop(seat)
	if seat.grant(spanAt(0, 0, 1)) || seat.free(spanAt(0, 0, 1)) || seats.reserve(seat.id, 1) != nil {
		t.Error("the dropped seat still serves")
	}
	seats.Open(owner, ident.KindReserve)
	if seats.Join(owner, seat.panel) != nil {
		t.Error("a new seat took the dropped one's place")
	}
}

func TestASeatIsNotHandedOnToTheNextIncarnation(t *testing.T) {
	seats, owner := witnessing()
	old := joined(t, seats, owner)
	_, successor := keysOf(2, 1)
	seats = NewSeats(successor, fourOfSeven)
	seats.Open(owner, ident.KindReserve)
	if seats.Join(owner, old.panel) != nil {
		t.Error("a restarted party sat down in its old seat")
	}
}

func TestASeatGrantsExactlyTheClaimsThatOverlapNone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		seats, owner := witnessing()
		seat, claimed := joined(t, seats, owner), map[[2]uint32]bool{}
		for range 200 {
			var spans []ident.Span
			want := true
			for range 1 + random.IntN(3) {
				birth, start, count := random.Uint32N(2), 800+random.Uint32N(600), 1+random.Uint32N(4)
				spans = append(spans, spanAt(int(birth), start, count))
				for serial := start; serial < start+count; serial++ {
					want = want && !claimed[[2]uint32{birth, serial}]
					claimed[[2]uint32{birth, serial}] = true
				}
			}
			if got := seat.grant(spans...); got != want {
				t.Fatalf("Grant(%v) = %t", spans, got)
			}
		}
	}
}

func TestAFullSeatForgetsNoGrant(t *testing.T) {
	for name, nth := range map[string]func(int) ident.Span{
		"many gaps":   func(i int) ident.Span { return spanAt(0, uint32(2*i), 1) },
		"many births": func(i int) ident.Span { return spanAt(i, 0, 1) },
	} {
		seats, owner := witnessing()
		seat := joined(t, seats, owner)
		var granted []ident.Span
		for i := range 2 * max(maxIntervals, maxLines) {
			if seat.grant(nth(i)) {
				granted = append(granted, nth(i))
			}
		}
		if len(granted) < maxLines {
			t.Fatalf("%s: only %d grants", name, len(granted))
		}
		for _, span := range granted {
			if seat.grant(span) {
				t.Fatalf("%s: %v was granted twice", name, span)
			}
		}
	}
}

func TestAReceiptHoldsOnlyAsIssued(t *testing.T) {
	issuerKeys, issuer := keysOf(2, 0)
	recipientKeys, recipient := keysOf(1, 0)
	receipt := wire.Receipt{Ticket: 1, Kind: wire.ClaimSpend, Granted: wire.NewBits(3), JournalLength: 5}
	issuerKeys.Issue(issuer, recipient, &receipt)
	if !recipientKeys.Authentic(issuer, recipient, &receipt) {
		t.Fatal("a true receipt was refused")
	}
	for field, change := range map[string]func(*wire.Receipt){
		"ticket":  func(r *wire.Receipt) { r.Ticket++ },
		"kind":    func(r *wire.Receipt) { r.Kind = wire.ClaimDraw },
		"panel":   func(r *wire.Receipt) { r.Panel[0]++ },
		"claim":   func(r *wire.Receipt) { r.Claim[0]++ },
		"granted": func(r *wire.Receipt) { r.Granted = wire.NewBits(3); r.Granted.Set(1) },
		"length":  func(r *wire.Receipt) { r.JournalLength++ },
	} {
		changed := receipt
		if change(&changed); recipientKeys.Authentic(issuer, recipient, &changed) {
			t.Errorf("it held with another %s", field)
		}
	}
	if issuerKeys.Authentic(recipient, issuer, &receipt) {
		t.Error("it held when reflected at its issuer")
	}
	if laterKeys, later := keysOf(1, 1); laterKeys.Authentic(issuer, later, &receipt) {
		t.Error("it held for the recipient's next incarnation")
	}
}

func TestARequesterCrowdsOutOnlyItsOwnSeats(t *testing.T) {
	seats, owner := witnessing()
	kept := joined(t, seats, owner)
	var opened []*Seat
	for life := range byte(4 * maxUnjoined) {
		_, greedy := keysOf(3, life)
		opened = append(opened, seats.Open(greedy, ident.KindReserve))
	}
	if kept.Dropped() || !opened[len(opened)-maxUnjoined-1].Dropped() {
		t.Error("the quota did not fall on the greedy party alone")
	}
}
