package e2e

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestACoordinatorThatIsStoppedForgetsNoSignatureThatItReturned(t *testing.T) {
	c := start(t, testcluster.Options{Pool: 20_000})
	first, key := c.Coordinators[0], c.Keys[0].ID
	var returned sync.Map
	for turn := range 3 {
		c.AwaitSeated(c.Parties...)
		base := c.newID(c.api)
		var signed atomic.Int64
		var stopped atomic.Bool
		var calling sync.WaitGroup
		for caller := range 32 {
			calling.Go(func() {
				for i := 0; !stopped.Load(); i++ {
					id := client.RequestID(fmt.Sprint(base, "-", turn, "-", caller, "-", i))
					if r := c.post(first, id, "pay"); r.err() == nil {
						returned.Store(id, r.Signature)
						signed.Add(1)
					}
				}
			})
		}
		c.Await(func() error {
			if n := signed.Load(); n < 200 {
				return fmt.Errorf("only %d are signed", n)
			}
			return nil
		})
		c.Stop(first)
		stopped.Store(true)
		calling.Wait()
		c.Start(first)
		c.AwaitReady(first)
	}
	// This closes the stamps, so that only what was stored is left.
	c.Stop(c.Parties...)
	c.Start(c.Parties...)
	c.AwaitReady(c.Nodes()...)
	var lost atomic.Int64
	var asking sync.WaitGroup
	for id, want := range returned.Range {
		asking.Go(func() {
			if got, err := c.api.Sign(t.Context(), id.(client.RequestID), key, []byte("pay")); !bytes.Equal(got, want.([]byte)) && lost.Add(1) == 1 {
				t.Errorf("%s now gets %x, %v", id, got, err)
			}
		})
	}
	if asking.Wait(); lost.Load() > 0 {
		t.Errorf("%d signatures are lost", lost.Load())
	}
}
