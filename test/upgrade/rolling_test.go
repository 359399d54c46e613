package upgrade

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

var from = flag.String("from", "", "the oncesig that TestUpgradeInTwoHalves starts with, in place of this build")

// TestUpgradeInTwoHalves follows "Upgrading across a wire version" in docs/operations.md.
func TestUpgradeInTwoHalves(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Binary: *from})
	c.Binary = ""
	api, key := c.Client(), c.Keys[0].ID
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	traffic := make(chan trickle, 1)
	go func() { traffic <- signUntilDone(ctx, api, key) }()

	var kept []signed
	for _, step := range [][]*dev.Node{c.Coordinators[1:], c.Parties[4:], c.Parties[3:4], c.Parties[:3], c.Coordinators[:1]} {
		for _, n := range step {
			c.Stop(n)
			c.Start(n)
		}
		c.Await(func() error {
			s, err := signNew(ctx, api, key)
			if err == nil {
				kept = append(kept, s)
			}
			return err
		})
		for _, s := range kept {
			if again, err := api.Sign(ctx, s.ID, s.Key, s.Message); !bytes.Equal(again, s.Signature) {
				t.Errorf("once %s is upgraded, %s no longer has its signature: %v", step[0].Name, s.ID, err)
			}
		}
	}
	_, err := c.Run("status", "--safe-to-restart", "--wait", "1m")
	c.Must(err)
	cancel()
	seen := <-traffic
	c.Must(seen.err)
	for _, n := range c.Parties {
		if alarms := c.Status(n).Alarms; len(alarms) > 0 {
			t.Errorf("%s raises %+v", n.Name, alarms)
		}
	}
	_, err = api.CreateKeys(t.Context(), "", []string{"newer"}, nil)
	c.Must(err)
	t.Logf("%d signed, %d needed a new ID, longest gap %v", seen.signed, seen.unknown, seen.gap.Round(time.Millisecond))
}

func signNew(ctx context.Context, api *client.Client, key client.KeyID) (s signed, err error) {
	s = signed{Key: key, Message: []byte("during the upgrade")}
	if s.ID, err = api.NewRequestID(ctx, ""); err == nil {
		s.Signature, err = api.Sign(ctx, s.ID, key, s.Message)
	}
	return s, err
}

// trickle is what a client saw that signed one message after another.
type trickle struct {
	signed, unknown int
	gap             time.Duration
	err             error
}

func signUntilDone(ctx context.Context, api *client.Client, key client.KeyID) (seen trickle) {
	for last := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		switch s, err := signNew(ctx, api, key); {
		case ctx.Err() != nil:
			return seen
		case err == nil:
			seen.signed, seen.gap, last = seen.signed+1, max(seen.gap, time.Since(last)), time.Now()
		case errors.Is(err, client.ErrOutcomeUnknown):
			seen.unknown++
		default:
			seen.err = fmt.Errorf("%s: %w", s.ID, err)
			return seen
		}
	}
}
