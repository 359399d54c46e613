package jobs

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

const groupsAtOnce, maxGuesses = 32, 1 << 12

// groupGuesses is the groups that some keys were last found in.
type groupGuesses struct {
	mu sync.Mutex
	of map[ident.Key]string
}

// places lists some keys by their likely groups.
func (g *groupGuesses) places(keys []service.GetKey) map[string][]int {
	g.mu.Lock()
	defer g.mu.Unlock()
	byGroup := map[string][]int{}
	for i, key := range keys {
		if group, ok := g.of[key.ID]; ok {
			byGroup[group] = append(byGroup[group], i)
		}
	}
	return byGroup
}

func (g *groupGuesses) note(key ident.Key, group string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.of == nil || len(g.of) == maxGuesses {
		g.of = map[ident.Key]string{}
	}
	g.of[key] = group
}

// member is a place in a list of keys, and the group that it was asked about in.
type member struct {
	place int
	group string
}

// findUnfrozen is a finder that refuses frozen keys and paths. Freezes go by group, which only the finding shows.
// Distant parties allow one round trip in a call, so a repeat asks both questions at once.
func (g *Gateway) findUnfrozen(ctx context.Context, r service.FindKeys) ([]service.Finding, error) {
	var guessed map[member]*service.Refusal
	var guessing sync.WaitGroup
	guessing.Go(func() { guessed = g.frozen(ctx, r.Readable, g.groups.places(r.Readable)) })
	findings, err := g.parties.FindAll(ctx, r)
	if guessing.Wait(); err != nil {
		return nil, err
	}
	byGroup := map[string][]int{}
	for i, found := range findings {
		if found.Refusal != nil {
			continue
		}
		var asked bool
		if findings[i].Refusal, asked = guessed[member{i, found.Key.Group}]; !asked {
			byGroup[found.Key.Group] = append(byGroup[found.Key.Group], i)
			g.groups.note(r.Readable[i].ID, found.Key.Group)
		}
	}
	for m, no := range g.frozen(ctx, r.Readable, byGroup) {
		findings[m.place].Refusal = no
	}
	return findings, nil
}

// frozen gives each of some keys a refusal, or nil.
func (g *Gateway) frozen(ctx context.Context, keys []service.GetKey, byGroup map[string][]int) map[member]*service.Refusal {
	refusals := map[member]*service.Refusal{}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(groupsAtOnce)
	for group, places := range byGroup {
		asking.Go(func() error {
			q := freeze.Query{Group: group}
			for _, i := range places {
				q.Targets = append(q.Targets, freeze.Target{Key: keys[i].ID}, freeze.Target{Key: keys[i].ID, Path: keys[i].Path})
			}
			states, err := g.parties.Freezes(ctx, q)
			mu.Lock()
			defer mu.Unlock()
			for j, i := range places {
				var no *service.Refusal
				if err != nil { // which says nothing of the other groups
					no = unanswered(err)
				} else if states[2*j].Frozen() || states[2*j+1].Frozen() {
					no = &service.Refusal{Code: service.Denied, Message: service.WhyFrozen}
				}
				refusals[member{i, group}] = no
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return refusals
}
