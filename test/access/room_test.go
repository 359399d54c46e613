package access

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
)

func TestAClientOverItsShareIsRefusedBeforeItsNoncesAreSpent(t *testing.T) {
	c := start(t, dev.Plan{Party: func(_ *dev.Node, cfg *config.Party) { cfg.ResultsQuota = 1 << 20 }})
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
	for len(guests) < 100 {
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
	c.Await(func() error { // again, if some party had yet to refuse it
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
	c.Restart(c.Parties...)
	c.AwaitReady(c.Parties...)
	repeats(flooder, []client.RequestID{floods[0], floods[len(floods)/2], floods[len(floods)-1]})
	repeats(guest, guests)
}
