// Package rights asks the parties what a client may do with some keys and paths.
//
// A job store knows nothing of policies or freezes. So an answer that comes from a store alone, at a gateway or in
// the SDK, needs the parties' word (rules 16 and 36). That word is never cached: it comes from a question that was
// put after the call arrived, so a revocation or a freeze holds from the moment that it is done.
package rights

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/gather"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	questionsAtOnce = 4
	questionGap     = 10 * time.Millisecond
	backlog         = 16 << 10 // of keys
)

// Finder puts one question to the parties, and gives a finding for each of its keys.
type Finder func(context.Context, service.FindKeys) ([]service.Finding, error)

// Asker lets many calls share a question. It is safe for concurrent use.
type Asker struct {
	queue  gather.Queue[service.GetKey, service.Finding]
	find   Finder
	within time.Duration
}

// NewAsker returns an asker whose questions may each take so long.
func NewAsker(find Finder, within time.Duration) *Asker {
	a := &Asker{find: find, within: within}
	a.queue = gather.Queue[service.GetKey, service.Finding]{
		Serve: a.serve, Rounds: questionsAtOnce, Batch: service.MaxReadable, Gap: questionGap, Backlog: backlog, Stall: within,
	}
	return a
}

// Ask returns a finding for each key, as [service.FindKeys] says. Nobody may change the keys afterwards.
func (a *Asker) Ask(ctx context.Context, keys ...service.GetKey) ([]service.Finding, error) {
	return a.queue.Do(ctx, "", keys)
}

func (a *Asker) serve(keys []service.GetKey) ([]service.Finding, error) {
	ctx, cancel := context.WithTimeout(context.Background(), a.within)
	defer cancel()
	var distinct []service.GetKey
	places := map[service.GetKey]int{}
	for _, key := range keys {
		if _, listed := places[key]; !listed {
			places[key] = len(distinct)
			distinct = append(distinct, key)
		}
	}
	found := make([]service.Finding, len(distinct))
	var asking errgroup.Group
	// With no key, one question still shows whether the client may use any.
	for start := 0; start < max(len(distinct), 1); start += service.MaxReadable {
		some := distinct[start:min(start+service.MaxReadable, len(distinct))]
		asking.Go(func() error {
			answers, err := a.find(ctx, service.FindKeys{Readable: some, AsUser: true})
			copy(found[start:], answers)
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	each := make([]service.Finding, len(keys))
	for i, key := range keys {
		each[i] = found[places[key]]
	}
	return each, nil
}
