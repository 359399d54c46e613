package e2e

import (
	"bytes"
	"errors"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestAnOldIDYieldsItsStoredResultOrARefusal(t *testing.T) {
	small := dev.Plan{Threshold: 2, Parties: 3}
	c := start(t, testcluster.Options{Plan: small}).separate()
	ctx, key, sdk := t.Context(), c.Keys[0].ID, c.sdk(c.clientManifest())
	signed, unsent := c.newID(sdk), c.newID(sdk)
	want, err := sdk.Sign(ctx, signed, key, []byte("pay"))
	c.Must(err)

	next := c.successor(testcluster.Options{Plan: small})
	c.handOver(next)
	c.MoveTo(next.Cluster, c.Coordinators...)
	next.awaitMove(sdk)
	// The restarts close the stamp, and leave the result on the old parties' disks alone.
	c.Stop(c.Parties...)
	c.Restart(c.Coordinators...)
	c.Start(c.Parties...)
	c.AwaitReady(c.Parties...)
	c.AwaitReady(c.Coordinators...)

	for name, api := range map[string]*client.Client{"a token": c.api, "an old client": sdk, "a new client": c.sdk(next.clientManifest())} {
		if got, err := api.Sign(ctx, signed, key, []byte("pay")); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s, repeating: got %x, %v", name, got, err)
		}
		if got, err := api.Sign(ctx, signed, key, []byte("steal")); !errors.Is(err, client.ErrConflict) {
			t.Errorf("%s, with another message: got %x, %v", name, got, err)
		}
		if got, err := api.Sign(ctx, unsent, key, []byte("pay")); err == nil || errors.Is(err, client.ErrRetry) {
			t.Errorf("%s, with an unsent ID: got %x, %v", name, got, err)
		}
	}
}
