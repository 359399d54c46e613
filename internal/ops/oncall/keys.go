package oncall

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
)

// ErrClusterDown means that no party of the cluster could be reached.
var ErrClusterDown = errors.New("no party is running, or none can be reached from here")

const (
	inStepWait = 10 * time.Second
	dialWait   = 2 * time.Second
)

// KeysHeld returns the status of a party once that has every key that the other parties hold.
// If the party does not answer, it returns [ErrClusterDown] unless some other party is up.
func KeysHeld(ctx context.Context, own Admin, m *manifest.Manifest) (*status.Party, error) {
	for deadline := time.Now().Add(inStepWait); ; {
		text, err := own.Status(ctx)
		if err != nil && !anyListens(ctx, m) {
			return nil, ErrClusterDown
		}
		party := new(status.Party)
		if err == nil {
			err = json.Unmarshal(text, party)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("the cluster is running, and only this party can ask it which keys there are: %w", err)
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

// anyListens reports whether anything takes a connection at some party's address.
func anyListens(ctx context.Context, m *manifest.Manifest) bool {
	ctx, cancel := context.WithTimeout(ctx, dialWait)
	defer cancel()
	var dials sync.WaitGroup
	var up atomic.Bool
	for _, cell := range m.Cells {
		for _, address := range cell.Addresses {
			dials.Go(func() {
				if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
					up.Store(true)
					cancel()
					conn.Close()
				}
			})
		}
	}
	dials.Wait()
	return up.Load()
}
