package access

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
)

func TestARevocationUnderLoadStopsOneClientAndNoOther(t *testing.T) {
	c := start(t, dev.Plan{})
	owner, guest := c.Client(c.Coordinators[0]), c.as(c.guest(client.DefaultGroup), c.Coordinators[0])
	var revoked atomic.Bool
	var ownerSigned, guestSigned, guestDenied atomic.Int64

	ctx, cancel := context.WithCancel(t.Context())
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer cancel()
	for i := range 128 {
		api, key := []*client.Client{owner, guest}[i%2], c.Keys[i%len(c.Keys)]
		sessions.Go(func() {
			for ctx.Err() == nil {
				late := revoked.Load()
				switch id, err := attempt(ctx, api, key); {
				case err == nil && api == owner:
					ownerSigned.Add(1)
				case err == nil && !late:
					guestSigned.Add(1)
				case api == guest && errors.Is(err, client.ErrDenied):
					guestDenied.Add(1)
				case ctx.Err() == nil:
					t.Errorf("%s (owner's: %t, after the revocation: %t) ended with %v", id, api == owner, late, err)
					return
				}
			}
		})
	}
	advance := func(counters ...*atomic.Int64) {
		for _, counter := range counters {
			goal := counter.Load() + 1000
			c.Await(func() error {
				if missing := goal - counter.Load(); missing > 0 && !t.Failed() {
					return fmt.Errorf("the load has stalled %d requests short", missing)
				}
				return nil
			})
		}
	}
	advance(&ownerSigned, &guestSigned)
	c.amend(c.Parties[:4], c.revokeGuest)
	revoked.Store(true)
	advance(&ownerSigned, &guestDenied)
	c.amend(c.Parties[4:], c.revokeGuest)
	advance(&ownerSigned, &guestDenied)
	t.Logf("owner: %d signed; guest: %d signed, then %d denied", ownerSigned.Load(), guestSigned.Load(), guestDenied.Load())
}
