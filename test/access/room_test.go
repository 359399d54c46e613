package access

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

func TestAClientOverItsShareIsRefusedBeforeItsNoncesAreSpent(t *testing.T) {
	c := start(t, dev.Plan{Party: func(_ *dev.Node, cfg *config.Party) { cfg.ResultsQuota = 256 << 10 }})
	guest, flooder, key := c.as(c.guest(client.DefaultGroup), c.Coordinators[0]), c.Client(c.Coordinators[0]), c.Keys[0]
	burst := func(api *client.Client) (ids []client.RequestID, refusal error) {
		var calls sync.WaitGroup
		var mu sync.Mutex
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // or the SDK would outwait the refusal
		defer cancel()
		for range 50 {
			calls.Go(func() {
				id, err := attempt(ctx, api, key)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					ids = append(ids, id)
				} else {
					refusal = err
				}
			})
		}
		calls.Wait()
		return ids, refusal
	}
	var guests, floods []client.RequestID
	for len(guests) < 1300 { // over half of the room
		ids, _ := burst(guest)
		guests = append(guests, ids...)
	}
	c.Restart(c.Parties...) // which closes the stamps
	c.AwaitReady(c.Parties...)
	burned := func() (n uint64) {
		for _, p := range c.Parties {
			n += c.Status(p).BurnedTotal
		}
		return n
	}
	c.Await(func() error { // again, if a stamp has closed in between
		for refusal := error(nil); refusal == nil; {
			var ids []client.RequestID
			ids, refusal = burst(flooder)
			floods = append(floods, ids...)
		}
		before := burned()
		ids, refusal := burst(flooder)
		if len(ids) > 0 || !errors.Is(refusal, client.ErrRetry) || !strings.Contains(refusal.Error(), "filled its share") || burned() > before {
			return errors.Join(fmt.Errorf("%d are signed, and %d nonces burned", len(ids), burned()-before), refusal)
		}
		return nil
	})
	c.signs(guest, key)
	repeats := func(api *client.Client, ids []client.RequestID) {
		for _, id := range ids {
			c.Await(func() error {
				_, err := api.Sign(t.Context(), id, key.ID, message)
				return err
			})
		}
	}
	repeats(flooder, floods[len(floods)-1:])
	repeats(guest, guests[:100])
}
