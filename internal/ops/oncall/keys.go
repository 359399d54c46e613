package oncall

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
)

// ErrClusterDown means that every party's host has said that nothing listens at its address.
var ErrClusterDown = errors.New("no party is running")

const (
	inStepWait = 10 * time.Second
	dialWait   = 2 * time.Second
)

// KeysHeld returns the status of a party once that has every key that the other parties hold.
// If the party does not answer, it returns [ErrClusterDown] unless some other party may be up.
func KeysHeld(ctx context.Context, own Admin, m *manifest.Manifest) (*status.Party, error) {
	for deadline := time.Now().Add(inStepWait); ; {
		text, err := own.Status(ctx)
		if err != nil && allRefuse(ctx, m, new(net.Dialer).DialContext) {
			return nil, ErrClusterDown
		}
		party := new(status.Party)
		if err == nil {
			err = json.Unmarshal(text, party)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("the cluster may be running, and only this party can ask it which keys there are: %w", err)
		case party.KeysInStep:
			return party, nil
		case time.Now().After(deadline):
			return nil, errors.New("the party is still copying keys from the others, or cannot reach enough of them")
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// allRefuse reports whether a connection is refused at every party's address. Silence, or a
// name that is unknown here, shows only that this machine is cut off.
func allRefuse(ctx context.Context, m *manifest.Manifest, dial func(ctx context.Context, network, address string) (net.Conn, error)) bool {
	ctx, cancel := context.WithTimeout(ctx, dialWait)
	defer cancel()
	var dials sync.WaitGroup
	var doubt atomic.Bool
	for _, cell := range m.Cells {
		for _, address := range cell.Addresses {
			dials.Go(func() {
				conn, err := dial(ctx, "tcp", address)
				if err == nil {
					conn.Close()
				}
				if !errors.Is(err, syscall.ECONNREFUSED) {
					doubt.Store(true)
					cancel()
				}
			})
		}
	}
	dials.Wait()
	return !doubt.Load()
}
