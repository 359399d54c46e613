package panels

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestAnOpeningLeavesOutStragglers(t *testing.T) {
	for _, c := range []struct{ opened, joined, want int }{{5, 5, 5}, {4, 4, 4}, {5, 4, 5}, {3, 3, 0}, {5, 3, 0}} {
		h, asked := hosttest.New(1), ident.Panel{Kind: ident.KindStamp, Seats: []ident.Seat{{Party: 1}, {Party: 2}, {Party: 3}, {Party: 4}, {Party: 5}}}
		o := Opener{Host: h, Links: presence.NewLinks(h, nil)}
		var sizes []int
		o.Open(asked, 4, func(p *ident.Panel) {
			if sizes = append(sizes, 0); p != nil {
				sizes[0] = len(p.Seats)
			}
		})
		ticket := h.Outbox[0].Message.(*wire.OpenSeat).Ticket
		o.Opened(asked.Peer(4), &wire.SeatOpened{Ticket: ticket + 1, Number: 9})
		for i := range c.opened {
			o.Opened(asked.Peer(i), &wire.SeatOpened{Ticket: ticket, Number: 9})
		}
		if c.opened < len(asked.Seats) {
			h.Advance(patience)
		}
		for i := range 2 * c.joined {
			o.Joined(asked.Peer(i/2), &wire.Joined{Ticket: ticket})
		}
		if h.Advance(2 * patience); len(sizes) != 1 || sizes[0] != c.want || o.Busy() {
			t.Errorf("%+v gave panels of %v", c, sizes)
		}
	}
}
