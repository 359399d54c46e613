// Package router makes one service of all cells: each call goes to the cell that
// its stamp names, and new request IDs to a cell that has room.
//
// Coordinators that were running serve a removed cell for 15 minutes. One that starts cannot tell when that
// began, so for its own first 15 minutes it says that the IDs of a cell which is not listed are in doubt.
//
// A coordinator that only a successor lists answers the old epoch's request IDs with retry.
package router

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Station runs one cell's coordinator and links it to that cell's parties.
type Station interface {
	host.Host
	// Clock is Now, for use outside a step.
	Clock() time.Duration
	// Step runs f on the machine's turn.
	Step(f func())
	// Start begins to hand the machine its links' events.
	Start(m host.Machine)
	// Follow dials as the manifest says.
	Follow(m *manifest.Manifest)
	// Disconnect closes the links.
	Disconnect()
	// Stop runs no more steps.
	Stop()
}

// Config is what a router is built from.
type Config struct {
	// Number is the coordinator's, in the manifest.
	Number uint16
	// Home, if set and listed, is the cell that gets new request IDs.
	Home *ident.Cell
	// Open makes the station for a new cell.
	Open func(self ident.Peer, m *manifest.Manifest) Station
	Log  *slog.Logger
	// Refused counts the refusals that no cell gives.
	Refused *service.Tally
	// Note, if not nil, keeps what the coordinator has seen across its restarts.
	Note *seen.Note
	// Memory is as in [coordinator.Config].
	Memory int64
}

// Router implements service.Signer over all cells. It serves once it has adopted a manifest.
type Router struct {
	cfg     Config
	started time.Time

	view     atomic.Pointer[view]
	stopping atomic.Bool

	mu       sync.Mutex // held to make a new view
	manifest *manifest.Manifest
	homeCell ident.Cell
	spill    spill
}

// New returns a router with no cell.
func New(cfg Config) *Router {
	r := &Router{cfg: cfg, started: time.Now(), spill: spill{waryUntil: map[ident.Cell]int{}}}
	r.view.Store(&view{})
	return r
}

// Submit implements service.Signer.
func (r *Router) Submit(calls []*service.Call) {
	for v := r.view.Load(); len(calls) > 0; {
		number, run := calls[0].ID.Stamp.Cell, 1
		for run < len(calls) && calls[run].ID.Stamp.Cell == number {
			run++
		}
		if c := v.find(number); c != nil {
			c.calls.Add(int64(run))
			c.Step(func() {
				c.machine.SubmitAfter(waited(calls[0]), calls[:run])
				c.spacing.Store(int64(c.machine.Spacing()))
			})
		} else {
			r.refuseUnlisted(v, number, calls[:run])
		}
		calls = calls[run:]
	}
}

func waited(call *service.Call) time.Duration {
	if call.Arrived.IsZero() {
		return 0
	}
	return time.Since(call.Arrived)
}

// refuseUnlisted gives a final answer only for a cell that has gone, with its results: by the
// parties' word, since this coordinator's manifest may be behind, or by a retirement (rule 31).
func (r *Router) refuseUnlisted(v *view, number ident.Cell, calls []*service.Call) {
	if number < v.manifest.FirstCell {
		r.refuseWith(calls, unlisted(number, true, false))
		return
	}
	calls = slices.Clone(calls) // which is its caller's again once Submit returns
	v.noCell(number, func(gone bool) { r.refuseWith(calls, unlisted(number, gone, time.Since(r.started) < retirement)) })
}

// unlisted is the refusal for an ID of a cell that the manifest lacks. Other coordinators may still serve one that has lately gone.
func unlisted(number ident.Cell, gone, lately bool) *service.Refusal {
	why := &service.Refusal{Code: service.Retry, Message: fmt.Sprintf("the request ID belongs to cell %d, which ", number)}
	switch {
	case !gone:
		why.Message += "may be in a manifest that this coordinator lacks; ask another"
	case lately:
		why.InDoubt = true
		why.Message += "is not listed, though another coordinator may still sign there; so it is in doubt: ask another, or treat it as signed"
	default:
		why.Code = service.OutcomeUnknown
		why.Message += "is not in the cluster; send the same message under a new ID"
	}
	return why
}

// noCell passes done whether every listed cell says that another is not listed. Any one of them could have let it begin to sign.
func (v *view) noCell(number ident.Cell, done func(gone bool)) {
	var agreeing atomic.Int64
	var once sync.Once
	for _, listed := range v.manifest.Cells {
		c := v.find(listed.Number)
		c.Step(func() {
			c.machine.Desk().NoCell(number, func(gone bool) {
				if !gone || agreeing.Add(1) == int64(len(v.manifest.Cells)) {
					once.Do(func() { done(gone) })
				}
			})
		})
	}
}

func (r *Router) refuse(calls []*service.Call, code service.Code, message string) {
	r.refuseWith(calls, &service.Refusal{Code: code, Message: message})
}

func (r *Router) refuseWith(calls []*service.Call, refusal *service.Refusal) {
	for _, call := range calls {
		if call.Refusal = refusal; !call.Stranger {
			r.cfg.Refused.Add(refusal.Code, 1)
		}
		call.Caller.Answer(call)
	}
}

// Pace implements service.Signer. It is that of the cell that gets new IDs.
func (r *Router) Pace() (next, period time.Duration) {
	if c := r.view.Load().serving(); c != nil {
		if period = time.Duration(c.spacing.Load()); period > 0 {
			return period - c.Clock()%period, period
		}
	}
	return 0, 0
}

// Ready implements service.Signer.
func (r *Router) Ready() bool { return r.Unready() == "" }

// Outage implements service.Signer. It counts no time from before the router's start.
func (r *Router) Outage(number ident.Cell) time.Duration {
	c, since := r.view.Load().find(number), r.started
	if c != nil && c.able() {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if c != nil && c.ready.After(since) {
		since = c.ready
	}
	return max(time.Since(since), 1)
}

// Drain makes the router report itself unready. It goes on serving.
func (r *Router) Drain() { r.stopping.Store(true) }

// Unready says why a signature would not succeed now, or nothing.
func (r *Router) Unready() string {
	switch {
	case r.stopping.Load():
		return "stopping"
	case r.view.Load().serving() == nil:
		return "no cell has enough parties ready"
	}
	return ""
}

// NoRoomFor reports whether the cell that gets new IDs, which is one with room if any has it, refuses a client for want of that.
func (r *Router) NoRoomFor(client ident.Client) bool {
	c := r.view.Load().serving()
	return c != nil && c.machine.NoRoomFor(client)
}

// Status implements service.Signer.
func (r *Router) Status(ctx context.Context) (*status.Cluster, error) {
	v := r.view.Load()
	cells, err := gather(ctx, v.all, func(c *cell, answer func(status.Cell)) { c.machine.Status(answer) })
	if err != nil {
		return nil, err
	}
	for i, c := range v.all {
		cells[i].Removed = v.manifest.Cell(c.number) == nil
	}
	for i := range cells {
		cells[i].Coordinator.NoteFailing = r.cfg.Note.Err() != nil
	}
	return &status.Cluster{Epoch: v.manifest.Epoch(), Threshold: v.cluster.Threshold, Parties: v.cluster.Parties, Cells: cells}, nil
}

// Local is each cell's coordinator's account of itself.
func (r *Router) Local() (cells []status.Coordinator) {
	for _, c := range r.view.Load().all {
		c.Step(func() { cells = append(cells, c.machine.Local()) })
	}
	return cells
}

// Keys sends calls about keys to one cell; every cell learns every key.
func (r *Router) Keys() service.Keys { return cellKeys{r} }

type cellKeys struct{ *Router }

// Create implements service.Keys. It returns no key whose loss it could not notice after a restart.
func (k cellKeys) Create(ctx context.Context, r service.CreateKeys, a service.Approval) (service.Created, error) {
	made, err := k.create(ctx, r, a)
	if err != nil {
		return made, err
	}
	if err := k.cfg.Note.Sync(ctx); err != nil { // whose text is for the log, since it names files
		return service.Created{}, &service.Refusal{Code: service.Retry, Message: "this coordinator has not been able to write its note of the keys; " +
			"its owner must mend that disk, or set keys_note to a file that it can write"}
	}
	return made, nil
}

// create has only one cell make keys, or a label could get two.
// When it cannot, another can still tell of those that were made before.
func (k cellKeys) create(ctx context.Context, r service.CreateKeys, a service.Approval) (service.Created, error) {
	v := k.view.Load()
	keys, err := v.maker.keys.Create(ctx, r, a)
	i := slices.IndexFunc(v.usual, func(c *cell) bool { return c.machine.Ready() })
	if isRetry(err) && i >= 0 && v.usual[i] != v.maker && ctx.Err() == nil {
		if made, again := v.usual[i].keys.Recall(ctx, r, a); !isRetry(again) {
			return made, again
		}
	}
	return keys, v.blameSecond(err)
}

// blameSecond names the second cell's absent parties in a refusal to make keys, if too few are left to copy them.
func (v *view) blameSecond(err error) error {
	why, refused := errors.AsType[*service.Refusal](err)
	if !refused || why.Code != service.Retry || why.Absent != 0 || v.second == nil {
		return err
	}
	var alive ident.PartySet
	v.second.Step(func() { alive = v.second.machine.Desk().Alive() })
	if alive.Len() >= v.cluster.Threshold {
		return err
	}
	named := *why
	named.Absent = v.cluster.Everyone() &^ alive
	named.Message += fmt.Sprintf("; parties %v of cell %d cannot be reached", named.Absent, v.second.number)
	return &named
}

func isRetry(err error) bool { return hasCode(err, service.Retry) }

func hasCode(err error, code service.Code) bool {
	refusal, ok := errors.AsType[*service.Refusal](err)
	return ok && refusal.Code == code
}

// List implements service.Keys.
func (k cellKeys) List(ctx context.Context, r service.ListKeys, a service.Approval) (service.KeyPage, error) {
	return listing.read(ctx, k.view.Load(), r, a)
}

// Find implements service.Keys.
func (k cellKeys) Find(ctx context.Context, r service.FindKey, a service.Approval) (service.KeyInfo, error) {
	return finding.read(ctx, k.view.Load(), r, a)
}

// FindAll implements service.Keys.
func (k cellKeys) FindAll(ctx context.Context, r service.FindKeys, a service.Approval) ([]service.Finding, error) {
	return findingAll.read(ctx, k.view.Load(), r, a)
}

// Vouch implements service.Keys.
func (k cellKeys) Vouch(ctx context.Context, r service.VouchKeys, a service.Approval) ([]service.Voucher, error) {
	return vouching.read(ctx, k.view.Load(), r, a)
}

// Get implements service.Keys.
func (k cellKeys) Get(ctx context.Context, r service.GetKey, a service.Approval) (service.KeyInfo, error) {
	return getting.read(ctx, k.view.Load(), r, a)
}
