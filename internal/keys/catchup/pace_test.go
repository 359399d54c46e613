package catchup

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestASecondsWorkDoesNotGrowWithTheUnsettledRuns(t *testing.T) {
	entries := make([]wire.CatalogEntry, wire.MaxCatalogPage)
	for i := range entries {
		entries[i] = wire.CatalogEntry{ID: ident.Digest{byte(i), byte(i >> 8)}, Keys: 1}
	}
	for _, peers := range []int{2, 6} {
		c := onEmptyDisk(t, 0, false)
		h, _ := c.host.(*hosttest.Host)
		for p := range peers {
			peer := ident.Peer{Party: ident.Party(2 + p)}
			c.LinkUp(peer)
			c.Receive(peer, &wire.Catalog{Total: len(entries), Entries: entries, State: &wire.KeyState{}})
		}
		passes := 0
		c.awaiting = func() bool { // which each pass asks once
			passes++
			return false
		}
		for range 200 {
			c.Receive(ident.Peer{Party: 2}, &wire.Catalog{Total: len(entries)})
			h.Advance(time.Second / 200)
		}
		if visits := passes * peers * len(entries); passes == 0 || visits > int(time.Second/restPerRun) {
			t.Errorf("with %d peers, a second has %d passes over %d listings in all", peers, passes, visits)
		}
	}
}
