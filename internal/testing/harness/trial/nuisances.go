package trial

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/nuisance"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/trust/policy"
)

// disableKey makes one key beyond the workload's and disables it, if any nuisance is to come.
func (t *trial) disableKey(ctx context.Context, user *load.Client) error {
	if !slices.ContainsFunc(t.Workload.Faults, func(f workload.Fault) bool { return f.Do == workload.Pester }) {
		return nil
	}
	if t.Approver {
		return errors.New("nuisances carry no approvals, so they cannot be run with --approver")
	}
	keys, err := user.KeysFrom(ctx, t.stage.Coordinators(), len(t.keys), 1)
	if err != nil {
		return err
	}
	t.pests = nuisance.Target{Manifest: t.stage.Layout.Cluster.Manifest, User: user, Disabled: keys[0], Scale: t.Scale}
	if err := t.stage.Layout.Amend(func(r *policy.Rules) { r.Disabled = []ident.Key{ident.Key(t.pests.Disabled)} }); err != nil {
		return err
	}
	return t.awaitDenial(ctx, user.Access)
}

// awaitDenial returns once every party has read its new policy. Before then the key may still sign.
func (t *trial) awaitDenial(ctx context.Context, access client.Access) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	sdk, err := client.New(client.Config{Access: access, Coordinators: []string{t.stage.Coordinators()[0].URL}})
	if err != nil {
		return err
	}
	defer sdk.Close()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		id, _ := sdk.NewRequestID(ctx, "") // Sign refuses an empty one
		if _, err = sdk.Sign(ctx, id, t.pests.Disabled, nil); errors.Is(err, client.ErrDenied) {
			return nil
		}
	}
	return errors.Join(errors.New("a disabled key is not denied"), err)
}

// pester plays the workload's nuisances, and returns what went wrong with them.
func (t *trial) pester(ctx context.Context, zero time.Time) (troubles []string) {
	var running sync.WaitGroup
	var mu sync.Mutex
	for _, e := range t.Workload.Timeline() {
		for _, c := range t.stage.Coordinators() {
			if e.Do != workload.Pester || e.Undo || !e.On.Has(c.Name) {
				continue
			}
			end, target := t.Workload.Duration.Duration(), t.pests
			if target.Coordinator = c; e.For != nil {
				end = min(end, e.Time+e.For.Duration())
			}
			running.Go(func() {
				ctx, cancel := context.WithDeadline(ctx, zero.Add(end))
				defer cancel()
				select {
				case <-time.After(time.Until(zero.Add(e.Time))):
				case <-ctx.Done():
				}
				turns, err := nuisance.Run(ctx, e.By, target)
				mu.Lock()
				defer mu.Unlock()
				if t.say("%s began %d calls at %v", e.By, turns, c.Name); err != nil || turns == 0 {
					troubles = append(troubles, fmt.Sprintf("%s at %v, after %d calls: %v", e.By, c.Name, turns, err))
				}
			})
		}
	}
	running.Wait()
	return troubles
}
