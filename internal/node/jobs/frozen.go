package jobs

import (
	"context"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

const groupsAtOnce = 32

// findUnfrozen is a finder that refuses frozen keys and paths. Freezes go by group, which only the finding shows.
func (g *Gateway) findUnfrozen(ctx context.Context, r service.FindKeys) ([]service.Finding, error) {
	findings, err := g.parties.FindAll(ctx, r)
	if err != nil {
		return nil, err
	}
	byGroup := map[string][]int{}
	for i, found := range findings {
		if found.Refusal == nil {
			byGroup[found.Key.Group] = append(byGroup[found.Key.Group], i)
		}
	}
	var asking errgroup.Group
	asking.SetLimit(groupsAtOnce)
	for group, places := range byGroup {
		asking.Go(func() error {
			q := freeze.Query{Group: group}
			for _, i := range places {
				key := r.Readable[i]
				q.Targets = append(q.Targets, freeze.Target{Key: key.ID}, freeze.Target{Key: key.ID, Path: key.Path})
			}
			states, err := g.parties.Freezes(ctx, q)
			if err != nil { // which says nothing of the other groups
				for _, i := range places {
					findings[i].Refusal = unanswered(err)
				}
			}
			for j, s := range states {
				if s.Frozen() {
					findings[places[j/2]].Refusal = &service.Refusal{Code: service.Denied, Message: service.WhyFrozen}
				}
			}
			return nil
		})
	}
	return findings, asking.Wait()
}
