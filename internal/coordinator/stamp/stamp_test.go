package stamp

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/peers/presence"
)

func TestAFloodOfUnknownStampsLeavesRoomForAnother(t *testing.T) {
	h := hosttest.New(1)
	b := New(Config{Host: h, Links: presence.NewLinks(h, nil)})
	described := b.Of(ident.PanelID{3: 1})
	described.panel.Seats = make([]ident.Seat, 4)
	for i := range 3 * maxStamps {
		id := ident.PanelID{byte(i), byte(i >> 8)}
		if s := b.Of(id); s == nil || b.find(id) != s {
			t.Fatalf("stamp %d found no room", i)
		}
	}
	if len(b.list) > maxStamps || len(b.byID) != len(b.list) || b.find(described.id) != described {
		t.Errorf("%d and %d stamps are kept, or one that was described is not", len(b.list), len(b.byID))
	}
}
