package router

import (
	"cmp"
	"context"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
)

// lastWords is how long the links get to deliver what a flush has sent, a lost packet included.
const lastWords = 250 * time.Millisecond

// Outlook implements service.Signer. It is that of the cell that gets new IDs.
func (r *Router) Outlook() service.Outlook {
	v := r.view.Load()
	return cmp.Or(v.serving(), v.stamps[0]).machine.Outlook()
}

// Flush implements service.Signer.
func (r *Router) Flush(ctx context.Context) { flush(ctx, r.view.Load().all) }

func flush(ctx context.Context, cells []*cell) {
	for _, c := range cells {
		c.Step(c.machine.Flush)
	}
	select {
	case <-time.After(lastWords):
	case <-ctx.Done():
	}
}

// Outlook implements service.Signer.
func (e *Epochs) Outlook() service.Outlook { return e.chain.Load().stamping.Outlook() }

// Flush implements service.Signer.
func (e *Epochs) Flush(ctx context.Context) {
	var cells []*cell
	for _, x := range e.chain.Load().epochs {
		cells = append(cells, x.view.Load().all...)
	}
	flush(ctx, cells)
}
