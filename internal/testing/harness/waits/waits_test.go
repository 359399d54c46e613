package waits_test

import (
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/waits"
)

func party(p ident.Party) ident.Peer {
	return ident.Peer{Party: p, Incarnation: ident.Incarnation{byte(p)}}
}

// story is what party 1 does: it draws a block, is sent a spend, and releases a share.
type story struct {
	drawer, signer ident.Peer
	drawGrants     []ident.Peer
	witnesses      []ident.Peer
	lastReceipt    func(*wire.Receipt)
	block          uint32
	reused         bool // its ticket was an earlier claim's, which admitted no name
}

func (s *story) tell() waits.Result {
	c, coordinator := waits.New(ident.Cluster{Threshold: 4, Parties: 7}), ident.Peer{Coordinator: 1}
	lane := ident.Panel{Kind: ident.KindLane}
	for p := ident.Party(1); p <= 4; p++ {
		lane.Seats = append(lane.Seats, ident.Seat{Party: p, Incarnation: party(p).Incarnation})
	}
	c.Sent(party(2), coordinator, &wire.Lanes{Panels: []ident.Panel{lane}})
	stored := ident.Block{Party: 1, Birth: ident.PanelID{7}, Index: 10}
	spans := []ident.Span{{Block: stored, Count: 2 * ident.MaxBlockSize}}
	for _, witness := range s.drawGrants {
		c.Sent(s.drawer, witness, &wire.Withdrawal{Ticket: 1, Kind: wire.ClaimDraw, Target: lane.ID(), Spans: spans})
		c.Delivered(witness, s.drawer, &wire.Receipt{Ticket: 1, Kind: wire.ClaimDraw, Granted: wire.Bits{1}})
	}
	for i, witness := range s.witnesses {
		if s.reused {
			c.Delivered(witness, s.signer, &wire.Receipt{Ticket: 2, Kind: wire.ClaimSpend, Panel: lane.ID(), Claim: ident.Digest{9}, Granted: wire.Bits{0}})
		}
		receipt := &wire.Receipt{Ticket: 2, Kind: wire.ClaimSpend, Panel: lane.ID(), Granted: wire.Bits{2}}
		if i == len(s.witnesses)-1 {
			s.lastReceipt(receipt)
		}
		c.Delivered(witness, s.signer, receipt)
	}
	c.Sent(coordinator, s.signer, &wire.Spend{Ticket: 2, Lane: lane.ID()})
	stored.Index = s.block
	c.Sent(s.signer, coordinator, &wire.Shares{Ticket: 2, Block: stored, Verdicts: []wire.Verdict{wire.Held, wire.Released}, Shares: make([]frost.Share, 1)})
	return c.Result()
}

func TestEachMissingConfirmationIsCaught(t *testing.T) {
	clone := func(p ident.Party) ident.Peer { return ident.Peer{Party: p, Incarnation: ident.Incarnation{99}} }
	for name, c := range map[string]struct {
		edit func(*story)
		want string
	}{
		"nothing":                  {func(*story) {}, ""},
		"a reused ticket":          {func(s *story) { s.reused = true }, ""},
		"reused, and refused":      {func(s *story) { s.reused, s.lastReceipt = true, func(r *wire.Receipt) { r.Granted[0] = 0 } }, "admitted"},
		"four grants":              {func(s *story) { s.drawGrants = s.drawGrants[1:] }, "drawing"},
		"a witness and its clone":  {func(s *story) { s.drawGrants[0] = clone(7) }, "drawing"},
		"drawn before the restore": {func(s *story) { s.drawer = clone(1) }, "drawing"},
		"a block beyond the draw":  {func(s *story) { s.block = 12 }, "drawing"},
		"an inherited lane":        {func(s *story) { s.drawer, s.signer = clone(1), clone(1) }, "outside any lane"},
		"two receipts":             {func(s *story) { s.witnesses = s.witnesses[1:] }, "receipt"},
		"its own receipt":          {func(s *story) { s.witnesses[0] = party(1) }, "receipt"},
		"a clone's receipt":        {func(s *story) { s.witnesses[0] = clone(2) }, "receipt"},
		"another claim":            {func(s *story) { s.lastReceipt = func(r *wire.Receipt) { r.Claim[0]++ } }, "receipt"},
		"another name":             {func(s *story) { s.lastReceipt = func(r *wire.Receipt) { r.Granted[0] = 1 } }, "admitted"},
	} {
		s := &story{
			drawer: party(1), signer: party(1), block: 11, lastReceipt: func(*wire.Receipt) {},
			drawGrants: []ident.Peer{party(3), party(4), party(5), party(6), party(7)}, witnesses: []ident.Peer{party(2), party(3), party(4)},
		}
		c.edit(s)
		if r := s.tell(); r.Batches != 1 || (r.Early == 0) != (c.want == "") || !strings.Contains(strings.Join(r.Examples, ""), c.want) {
			t.Errorf("%s: got %+v", name, r)
		}
	}
}

func TestStoredNoncesAreOfferedOnlyOnceAndOnlyIfGranted(t *testing.T) {
	c, stored := waits.New(ident.Cluster{Threshold: 4, Parties: 7}), ident.Block{Party: 1, Birth: ident.PanelID{7}}
	offer := func(lane byte, grants ident.Party) waits.Result {
		ticket := wire.Ticket(lane)
		c.Sent(party(1), party(2), &wire.Withdrawal{Ticket: ticket, Kind: wire.ClaimDraw, Target: ident.PanelID{lane}, Spans: []ident.Span{{Block: stored, Count: 1}}})
		for p := range grants {
			c.Delivered(party(p+2), party(1), &wire.Receipt{Ticket: ticket, Kind: wire.ClaimDraw, Granted: wire.Bits{1}})
		}
		c.Sent(party(1), ident.Peer{Coordinator: 1}, &wire.Leased{Lane: ident.PanelID{lane}, Block: stored})
		return c.Result()
	}
	sound, again, refused := offer(1, 5), offer(2, 5), offer(3, 4)
	if sound.Early != 0 || again.Early != 1 || refused.Early != 2 || !strings.Contains(refused.Examples[0], "another lane") {
		t.Errorf("%+v, then %+v, then %+v", sound, again, refused)
	}
}
