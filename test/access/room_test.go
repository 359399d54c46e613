package access

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
)

func TestOneClientsFloodDeletesNoSignatureOfAnother(t *testing.T) {
	c := start(t, dev.Plan{Party: func(_ *dev.Node, cfg *config.Party) { cfg.ResultsQuota = 128 << 10 }})
	guest, flooder, key := c.as(c.guest(client.DefaultGroup), c.Coordinators[0]), c.Client(c.Coordinators[0]), c.Keys[0]
	var ids []client.RequestID
	var flood atomic.Int64
	for flood.Load() < 2500 { // twice what the room holds
		if ids = append(ids, c.signs(guest, key)); len(ids) > 50 {
			t.Fatal("the flood does not fill the room")
		}
		var calls sync.WaitGroup
		for range 50 {
			calls.Go(func() {
				for range 10 {
					if _, err := attempt(t.Context(), flooder, key); err == nil {
						flood.Add(1)
					}
				}
			})
		}
		calls.Wait()
		c.Stop(c.Parties...) // which closes the stamps
		c.Start(c.Parties...)
		c.AwaitReady(c.Parties...)
	}
	for i, id := range ids {
		c.Await(func() error {
			if _, err := guest.Sign(t.Context(), id, key.ID, message); err != nil {
				return fmt.Errorf("signature %d of %d: %w", i, len(ids), err)
			}
			return nil
		})
	}
}
