package jobs

import (
	"context"
	"time"

	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// anyName is read by a transaction that is made only for its mark.
const anyName = "?"

// Listed is a job that has ended. Its row is nil if the parties do not let the client use its key.
type Listed struct {
	store.Position
	*store.Row
}

// List returns a page of the jobs that have ended, and where the next begins, or nil.
//
// That a job is not listed is a verdict too (settle.go). So the parties are first asked for the marks that the
// store must have, and a listing has every job that had ended by the time that its first page was asked for.
func (g *Gateway) List(arrived time.Time, span store.Span) ([]Listed, *store.Position, *service.Refusal) {
	ctx, cancel := context.WithDeadline(context.Background(), arrived.Add(answerWithin))
	defer cancel()
	if err := g.store.Refresh(ctx); err != nil {
		return nil, nil, unwitnessed(err).Refusal
	}
	if _, err := g.store.Swap(ctx, g.namespace, []store.Write{{Name: anyName}}); err != nil {
		return nil, nil, storeFailed(err)
	}
	if err := g.store.Show(ctx); err != nil {
		return nil, nil, unwitnessed(err).Refusal
	}
	page, err := g.store.List(g.namespace, span)
	if err != nil {
		return nil, nil, storeFailed(err)
	}
	listed, verdicts, err := g.readListed(ctx, page.Jobs, span)
	if err != nil {
		return nil, nil, storeFailed(err)
	}
	settle := g.settle(ctx, verdicts...)
	if no := g.hideDenied(ctx, listed, span); no != nil {
		return nil, nil, no
	}
	if failure := settle(); failure != nil {
		return nil, nil, failure.Refusal
	}
	return listed, page.Next, nil
}

// readListed reads jobs as a lookup does. It leaves out any that has just been pruned.
func (g *Gateway) readListed(ctx context.Context, positions []store.Position, span store.Span) (listed []Listed, cancelled []verdict, _ error) {
	if len(positions) == 0 {
		return nil, nil, nil
	}
	reads := make([]store.Write, len(positions))
	for i, p := range positions {
		reads[i].Name = p.Name
	}
	rows, err := g.store.Swap(ctx, g.namespace, reads)
	for i := range rows {
		row := &rows[i]
		if row.Outcome() == "" || span.Key != nil && (row.Key != *span.Key || row.Path != span.Path) {
			continue
		}
		if listed = append(listed, Listed{positions[i], row}); row.Outcome() != job.Signed {
			cancelled = append(cancelled, verdictOn(positions[i].Name, &row.State))
		}
	}
	return listed, cancelled, err
}

// hideDenied drops the rows that the parties would refuse to a lookup. A listing of one key is refused with it.
func (g *Gateway) hideDenied(ctx context.Context, listed []Listed, span store.Span) *service.Refusal {
	if span.Key != nil {
		found, _ := g.consult(ctx, service.GetKey{ID: *span.Key, Path: span.Path})
		return found[0].Refusal
	}
	keys := make([]service.GetKey, len(listed))
	for i, l := range listed {
		keys[i] = service.GetKey{ID: l.Key, Path: l.Path}
	}
	found, no := g.consult(ctx, keys...)
	if no != nil {
		return no
	}
	for i, f := range found {
		if f.Refusal != nil && f.Refusal.Code == service.Retry {
			return f.Refusal
		}
		if f.Refusal != nil {
			listed[i].Row = nil
		}
	}
	return nil
}
