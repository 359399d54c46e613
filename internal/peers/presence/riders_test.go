package presence_test

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestAPiggybackedMessageLeavesOnceWithTheNextPacket(t *testing.T) {
	for name, then := range map[string]func(a, b *station){
		"another message":      func(a, b *station) { a.links.Host().Send(b.peer, &wire.Synced{}) },
		"a beat":               func(a, _ *station) { a.host.Advance(2 * presence.Period) },
		"a flush":              func(a, _ *station) { a.links.Flush() },
		"one that cannot wait": func(a, b *station) { a.links.Piggyback(b.peer, &wire.Synced{}, 0) },
		"enough to fill a packet": func(a, b *station) {
			for range 100 {
				a.links.Piggyback(b.peer, &wire.Synced{}, time.Second)
			}
		},
	} {
		a := newStation(1, 0)
		b := newStation(2, 0)
		a.ready = true
		link(a, b)
		a.links.Piggyback(b.peer, &wire.Describe{}, time.Second)
		for _, want := range []int{0, 1, 1} {
			got := 0
			for _, sent := range a.host.Outbox {
				if sent.Message.Type() == wire.TypeDescribe {
					got++
				}
			}
			if got != want {
				t.Errorf("%s: it was sent %d times, not %d", name, got, want)
			}
			then(a, b)
		}
	}
}
