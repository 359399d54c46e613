package interop_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// signTwice signs a name under one ID through each client.
func signTwice(t *testing.T, key client.KeyID, name string, clients [2]*client.Client) error {
	id, err := clients[0].NewRequestID(t.Context(), name)
	if err != nil {
		return err
	}
	var signatures [2][]byte
	for i, c := range clients {
		if signatures[i], err = c.Sign(t.Context(), id, key, []byte(name)); err != nil {
			return fmt.Errorf("%s: %w", id, err)
		}
	}
	if !bytes.Equal(signatures[0], signatures[1]) {
		return fmt.Errorf("%s has two signatures", id)
	}
	return nil
}

func TestTheSDKRidesOutAFrozenAndAKilledCoordinator(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	first, second := cluster.Coordinators[0], cluster.Coordinators[1]
	clients := [2]*client.Client{cluster.Client(first, second), cluster.Client(second, first)}
	var signed atomic.Int64
	var stop atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop.Store(true)
	for w := range 32 {
		workers.Go(func() {
			for i := 0; !stop.Load(); i++ {
				if err := signTwice(t, cluster.Keys[0].ID, fmt.Sprint(w, "-", i), clients); err != nil {
					t.Error(err)
				}
				signed.Add(1)
			}
		})
	}
	for _, fault := range []func(){
		func() {},
		func() { cluster.Signal(syscall.SIGSTOP, first) },
		func() { cluster.Signal(syscall.SIGCONT, first); cluster.AwaitReady(first) },
		func() { cluster.Kill(second) },
	} {
		fault()
		goal := signed.Load() + 300
		cluster.Await(func() error {
			if short := goal - signed.Load(); short > 0 {
				return fmt.Errorf("%d signatures short", short)
			}
			return nil
		})
	}
}
