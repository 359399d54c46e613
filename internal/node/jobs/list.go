package jobs

import (
	"context"
	"errors"
	"time"

	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// anyName is read by a transaction that is made only for its mark.
const anyName = "?"

// Listed is a job that has ended, or is damaged. It has no row if it is damaged, or if the parties do not let the client use its key.
type Listed struct {
	store.Position
	*store.Row
	Damaged bool
}

// List returns a page of the jobs that have ended, and where the next begins, or nil.
//
// That a job is not listed is an answer too. So the page is read from a copy that has a new mark, which is then
// settled. A listing thus has every job that had ended by the time that its first page was asked for.
func (g *Gateway) List(arrived time.Time, span store.Span) ([]Listed, *store.Position, *service.Refusal) {
	ctx, cancel := context.WithDeadline(context.Background(), arrived.Add(answerWithin))
	defer cancel()
	if _, no := g.read(ctx, anyName); no != nil {
		return nil, nil, no
	}
	page, err := g.store.List(ctx, g.namespace, span)
	if err != nil {
		return nil, nil, storeFailed(err)
	}
	listed, no := g.readListed(ctx, page.Jobs, span)
	if no != nil {
		return nil, nil, no
	}
	give := g.settle(ctx, func() {})
	if no = g.hideDenied(ctx, listed, span); no == nil {
		no = give(Result{}).Refusal
	}
	if no != nil {
		return nil, nil, no
	}
	return listed, page.Next, nil
}

// readListed reads jobs as a lookup does. It leaves out any that has just been pruned.
func (g *Gateway) readListed(ctx context.Context, positions []store.Position, span store.Span) (listed []Listed, _ *service.Refusal) {
	if len(positions) == 0 {
		return nil, nil
	}
	names := make([]string, len(positions))
	for i, p := range positions {
		names[i] = p.Name
	}
	rows, no := g.read(ctx, names...)
	for i := range rows {
		switch row := &rows[i]; {
		case errors.Is(row.Fault, store.ErrPruned):
		case faultOf(row) != nil, row.Outcome() == "":
			listed = append(listed, Listed{Position: positions[i], Damaged: true})
		case span.Key == nil || row.Key == *span.Key:
			listed = append(listed, Listed{Position: positions[i], Row: row})
		}
	}
	return listed, no
}

// hideDenied drops the rows that the parties would refuse to a lookup. A listing of one key is refused with it.
func (g *Gateway) hideDenied(ctx context.Context, listed []Listed, span store.Span) *service.Refusal {
	var keys []service.GetKey
	var whole []*Listed
	for i, l := range listed {
		if !l.Damaged {
			keys, whole = append(keys, service.GetKey{ID: l.Key, Path: l.Path}), append(whole, &listed[i])
		}
	}
	if span.Key != nil {
		keys = append(keys, service.GetKey{ID: *span.Key, Path: span.Path})
	}
	found, no := g.consult(ctx, keys...)
	if no == nil && span.Key != nil {
		no = found[len(whole)].Refusal
	}
	if no != nil {
		return no
	}
	for i, f := range found[:len(whole)] {
		if f.Refusal != nil && f.Refusal.Code == service.Retry {
			return f.Refusal
		}
		if f.Refusal != nil {
			whole[i].Row = nil
		}
	}
	return nil
}
