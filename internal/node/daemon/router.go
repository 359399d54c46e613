package daemon

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/metrics"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
)

// router makes one service of all cells: each call goes to the cell that its stamp names.
type router struct {
	cfg         *config.Coordinator
	number      uint16
	credentials *transport.Credentials
	log         *slog.Logger
	latency     *metrics.Latency

	view     atomic.Pointer[view]
	stopping atomic.Bool

	mu       sync.Mutex // held to make a new view
	manifest *manifest.Manifest
	homeCell ident.Cell
	detour   detour
}

func newRouter(cfg *config.Coordinator, number uint16, credentials *transport.Credentials, log *slog.Logger) *router {
	r := &router{cfg: cfg, number: number, credentials: credentials, log: log, latency: metrics.NewLatency()}
	r.view.Store(&view{})
	return r
}

// Submit implements service.Signer.
func (r *router) Submit(calls []*service.Call) {
	r.latency.Time(calls)
	for v := r.view.Load(); len(calls) > 0; {
		number, run := calls[0].ID.Stamp.Cell, 1
		for run < len(calls) && calls[run].ID.Stamp.Cell == number {
			run++
		}
		if c := v.find(number); c != nil {
			c.calls.Add(int64(run))
			c.Step(func() {
				c.machine.Submit(calls[:run])
				c.spacing.Store(int64(c.machine.Spacing()))
			})
		} else {
			refuseUnlisted(number, calls[:run])
		}
		calls = calls[run:]
	}
}

func refuseUnlisted(number ident.Cell, calls []*service.Call) {
	reason := fmt.Sprintf("the request ID belongs to cell %d, which is not in the manifest", number)
	for _, call := range calls {
		call.Refusal = &service.Refusal{Code: service.OutcomeUnknown, Message: reason + "; send the same message under a new ID"}
		if call.Lookup {
			call.Refusal = &service.Refusal{Code: service.NotFound, Message: reason}
		}
		call.Caller.Answer(call)
	}
}

// Pace implements service.Signer. It is that of the cell that gets new IDs.
func (r *router) Pace() (next, period time.Duration) {
	if c := r.view.Load().serving(); c != nil {
		if period = time.Duration(c.spacing.Load()); period > 0 {
			return period - c.Now()%period, period
		}
	}
	return 0, 0
}

// Stamp implements service.Signer.
func (r *router) Stamp() (ident.Stamp, bool) {
	v := r.view.Load()
	return cmp.Or(v.serving(), v.stamps[0]).machine.Stamp()
}

// Ready implements service.Signer.
func (r *router) Ready() bool { return r.unready() == "" }

func (r *router) unready() string {
	switch {
	case r.stopping.Load():
		return "stopping"
	case r.view.Load().serving() == nil:
		return "no cell has enough parties ready"
	}
	return ""
}

// Status implements service.Signer.
func (r *router) Status(ctx context.Context) (*status.Cluster, error) {
	v := r.view.Load()
	answers := make([]chan status.Cell, len(v.all))
	for i, c := range v.all {
		answers[i] = make(chan status.Cell, 1)
		c.Step(func() { c.machine.Status(func(s status.Cell) { answers[i] <- s }) })
	}
	cluster := &status.Cluster{Threshold: v.cluster.Threshold, Parties: v.cluster.Parties}
	for _, answer := range answers {
		select {
		case s := <-answer:
			cluster.Cells = append(cluster.Cells, s)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return cluster, nil
}

func (r *router) local() (cells []status.Coordinator) {
	for _, c := range r.view.Load().all {
		cells = append(cells, ask(c.station, c.machine.Local))
	}
	return cells
}

// cellKeys sends calls about keys to one cell; every cell learns every key.
type cellKeys struct{ *router }

func (k cellKeys) reader() service.Keys {
	v := k.view.Load()
	return cmp.Or(v.serving(), v.stamps[0]).keys
}

// Create implements service.Keys. Only one cell makes keys, or a label could get two.
func (k cellKeys) Create(ctx context.Context, r service.CreateKeys, a service.Approval) ([]service.KeyInfo, error) {
	return k.view.Load().maker.keys.Create(ctx, r, a)
}

// List implements service.Keys.
func (k cellKeys) List(ctx context.Context, r service.ListKeys, a service.Approval) (service.KeyPage, error) {
	return k.reader().List(ctx, r, a)
}

// Find implements service.Keys.
func (k cellKeys) Find(ctx context.Context, r service.FindKey, a service.Approval) (service.KeyInfo, error) {
	return k.reader().Find(ctx, r, a)
}

// Vouch implements service.Keys.
func (k cellKeys) Vouch(ctx context.Context, r service.VouchKeys, a service.Approval) ([]service.Voucher, error) {
	return k.reader().Vouch(ctx, r, a)
}

// Get implements service.Keys.
func (k cellKeys) Get(ctx context.Context, r service.GetKey, a service.Approval) (service.KeyInfo, error) {
	return k.reader().Get(ctx, r, a)
}
