package router

import (
	"context"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// gather asks every cell at once.
func gather[T any](ctx context.Context, cells []*cell, ask func(c *cell, answer func(T))) (all []T, _ error) {
	answers := make([]chan T, len(cells))
	for i, c := range cells {
		answers[i] = make(chan T, 1)
		c.Step(func() { ask(c, func(answer T) { answers[i] <- answer }) })
	}
	for _, answer := range answers {
		select {
		case a := <-answer:
			all = append(all, a)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return all, nil
}

// Poll implements service.Poller. It gives each operator's latest policy in any cell.
func (e *Epochs) Poll(ctx context.Context, id ident.ClusterID, fresh policy.Challenge) (all service.SignedState, _ error) {
	epochs := e.chain.Load().epochs
	i := slices.IndexFunc(epochs, func(x *epoch) bool { return x.id == id })
	if i < 0 {
		return all, &service.Refusal{Code: service.Invalid, Message: "this coordinator serves no such epoch: it is retired, or its manifest is not installed here"}
	}
	states, err := gather(ctx, epochs[i].view.Load().all, func(c *cell, answer func(service.SignedState)) { c.machine.Relay().Poll(fresh, answer) })
	for _, s := range states {
		all.Acknowledgements, all.Policies = append(all.Acknowledgements, s.Acknowledgements...), append(all.Policies, s.Policies...)
		for _, m := range s.Revisions {
			if !slices.Contains(manifest.Editions(all.Revisions), m.Edition()) {
				all.Revisions = append(all.Revisions, m)
			}
		}
	}
	e.syncNote(ctx)
	all.Policies = policy.Latest(all.Policies)
	return all, err
}
