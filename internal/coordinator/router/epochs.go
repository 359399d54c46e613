package router

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Epochs implements service.Signer with a [Router] for each epoch that is neither retired nor
// passed over. They share only facts (rules 23 and 41): an ID goes to the epoch of its stamp's
// cell, and new IDs to the newest epoch, once that has been able to sign or if it was there from the start.
type Epochs struct {
	cfg   Config
	mu    sync.Mutex // held to make a new chain
	chain atomic.Pointer[chain]

	// Guarded by the lock: the epoch that got new IDs before a restart, until a later one has been able to sign.
	former      *epoch
	formerSince time.Time
}

type epoch struct {
	*Router
	id        ident.ClusterID
	firstCell ident.Cell
	unready   time.Time // when it last could not sign; guarded by the lock
}

// chain is the epochs at one moment. It never changes.
type chain struct {
	epochs   []*epoch // newest first
	stamping *epoch
	ahead    ahead
	lookouts []*lookout
	foreign  []*manifest.Manifest // living epochs that do not list this coordinator
}

// NewEpochs returns a service that serves once it has adopted a manifest.
func NewEpochs(cfg Config) *Epochs {
	e := &Epochs{cfg: cfg}
	e.chain.Store(&chain{})
	return e
}

// Adopt takes a later revision or a successor, which must list this coordinator.
func (e *Epochs) Adopt(m *manifest.Manifest) {
	e.mu.Lock()
	defer e.mu.Unlock()
	old, next := e.chain.Load(), new(chain)
	old.ahead.close()
	for _, living := range m.Signing() {
		i := slices.IndexFunc(old.epochs, func(x *epoch) bool { return x.id == living.Cluster().ID })
		if i < 0 && !e.listedIn(living, m) {
			next.foreign = append(next.foreign, living)
			continue
		}
		x := &epoch{Router: New(e.cfg), id: living.Cluster().ID, firstCell: living.FirstCell, unready: time.Now()}
		if i >= 0 {
			x = old.epochs[i]
		}
		if i < 0 || living.Edition().Compare(x.manifest.Edition()) > 0 {
			x.Adopt(living)
		}
		if living != m {
			x.show(m, e.carryMarks)
		}
		next.epochs = append(next.epochs, x)
	}
	// One that starts on a successor's manifest may have moved before, and the old epoch may be about to be retired.
	if next.stamping = old.stamping; !slices.Contains(next.epochs, next.stamping) {
		next.stamping = next.epochs[0]
	}
	next.lookouts = e.post(m, old.lookouts)
	e.chain.Store(next)
	for _, x := range old.epochs {
		if !slices.Contains(next.epochs, x) {
			x.dismiss("forgot a cell of a retired epoch")
		}
	}
}

// listedIn reports whether an earlier epoch has the card that m has for this coordinator.
func (e *Epochs) listedIn(earlier, m *manifest.Manifest) bool {
	card := earlier.Coordinator(e.cfg.Number)
	return card != nil && card.Fingerprint() == m.Coordinator(e.cfg.Number).Fingerprint()
}

// show tells an epoch's cells of a successor, and how their marks reach it.
func (x *epoch) show(successor *manifest.Manifest, carry func(*wire.MarkCopy)) {
	for _, c := range x.view.Load().all {
		c.Step(func() {
			c.machine.SetSuccessor(successor)
			c.machine.Marking().Carry = carry
		})
	}
}

// dismiss gives each cell's machine the time to refuse what it still holds.
func (x *epoch) dismiss(why string) {
	for _, c := range x.view.Load().all {
		c.Disconnect()
		time.AfterFunc(lastAnswers, c.Stop)
		c.Log().Info(why)
	}
}

// Tend follows the passing of time and the cells' health, at each beat.
func (e *Epochs) Tend(beats iter.Seq[time.Time]) {
	for now := range beats {
		e.tendOnce(now)
	}
}

// Waiting is the first cell of the epoch that gets new IDs, if it has a successor that has never had them.
func (e *Epochs) Waiting() (_ ident.Cell, ok bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	c := e.chain.Load()
	x := cmp.Or(e.former, c.stamping)
	return x.firstCell, x != c.epochs[0]
}

// WasWaiting takes what Waiting said before a restart. New IDs return to that epoch unless a later one can soon sign.
func (e *Epochs) WasWaiting(cell ident.Cell) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.former, e.formerSince = e.chain.Load().of(cell), time.Now()
}

// tendOnce moves new IDs to a later epoch, once that has had the time to stock its lanes, or at once
// if the present one cannot sign. They never leave one that has been able to sign them for an earlier one.
func (e *Epochs) tendOnce(now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.lookAhead()
	c := e.chain.Load()
	for _, x := range c.epochs {
		x.tendOnce(now)
	}
	if c.stamping.Ready() || !slices.Contains(c.epochs, e.former) {
		e.former = nil
	} else if now.Sub(e.formerSince) > settling && e.former.Ready() {
		back := *c
		back.stamping, e.former = e.former, nil
		e.chain.Store(&back)
		return
	}
	for _, x := range c.epochs[:slices.Index(c.epochs, c.stamping)] {
		if !x.Ready() {
			x.unready = now
		} else if now.Sub(x.unready) > settling || !c.stamping.Ready() {
			moved := *c
			moved.stamping = x
			e.chain.Store(&moved)
			e.cfg.Log.Info("new request IDs now go to the successor", "first_cell", x.firstCell)
			return
		}
	}
}

// of is the epoch of a cell, or else one that will refuse its IDs.
func (c *chain) of(cell ident.Cell) *epoch {
	for _, x := range c.epochs {
		if cell >= x.firstCell {
			return x
		}
	}
	return c.epochs[0]
}

// Submit implements service.Signer.
func (e *Epochs) Submit(calls []*service.Call) {
	for c := e.chain.Load(); len(calls) > 0; {
		cell, run := calls[0].ID.Stamp.Cell, 1
		for run < len(calls) && calls[run].ID.Stamp.Cell == cell {
			run++
		}
		if x := c.of(cell); c.isForeign(cell, x) {
			x.refuse(calls[:run], service.Retry, "the request ID is of an earlier epoch that does not list this coordinator; ask another")
		} else {
			x.Submit(calls[:run])
		}
		calls = calls[run:]
	}
}

// isForeign reports whether a cell is of a living epoch that does not list this coordinator, and not of x.
func (c *chain) isForeign(cell ident.Cell, x *epoch) bool {
	return slices.ContainsFunc(c.foreign, func(m *manifest.Manifest) bool {
		return m.FirstCell <= cell && (cell < x.firstCell || x.firstCell < m.FirstCell)
	})
}

// Pace implements service.Signer.
func (e *Epochs) Pace() (next, period time.Duration) { return e.chain.Load().stamping.Pace() }

// Stamps implements service.Signer.
func (e *Epochs) Stamps() service.Stamps { return e.chain.Load().stamping.Stamps() }

// Ready implements service.Signer.
func (e *Epochs) Ready() bool { return e.chain.Load().stamping.Ready() }

// Outage implements service.Signer.
func (e *Epochs) Outage(cell ident.Cell) time.Duration { return e.chain.Load().of(cell).Outage(cell) }

// Unready is [Router.Unready] for the epoch that gets new IDs.
func (e *Epochs) Unready() string { return e.chain.Load().stamping.Unready() }

// NoRoomFor is [Router.NoRoomFor] for that epoch too.
func (e *Epochs) NoRoomFor(client ident.Client) bool {
	return e.chain.Load().stamping.NoRoomFor(client)
}

// Status implements service.Signer. It leads with the epoch that gets new IDs.
func (e *Epochs) Status(ctx context.Context) (*status.Cluster, error) {
	c := e.chain.Load()
	all := make([]*status.Cluster, len(c.epochs))
	var asking errgroup.Group
	for i, x := range c.epochs {
		asking.Go(func() (err error) {
			all[i], err = x.Status(ctx)
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	i := slices.Index(c.epochs, c.stamping)
	cluster := all[i]
	cluster.Others, cluster.Survivors = slices.Delete(all, i, i+1), e.Survivors()
	for _, m := range c.foreign {
		cluster.Unseen = append(cluster.Unseen, m.Epoch())
	}
	return cluster, nil
}

// Local is [Router.Local] for every epoch, oldest first.
func (e *Epochs) Local() (cells []status.Coordinator) {
	for _, x := range slices.Backward(e.chain.Load().epochs) {
		cells = append(cells, x.Local()...)
	}
	return cells
}

// Cluster is the ID and shape of a cell's epoch.
func (e *Epochs) Cluster(cell ident.Cell) ident.Cluster {
	return e.chain.Load().of(cell).view.Load().cluster
}

// Drain is [Router.Drain] for every epoch.
func (e *Epochs) Drain() {
	for _, x := range e.chain.Load().epochs {
		x.Drain()
	}
}

// Close is [Router.Close] for every epoch.
func (e *Epochs) Close() {
	for _, x := range e.chain.Load().signing() {
		x.Close()
	}
	for _, l := range e.chain.Load().lookouts {
		l.close()
	}
}

// Keys sends each call about keys to the epoch that its approval is for.
func (e *Epochs) Keys() service.Keys { return epochKeys{e} }

type epochKeys struct{ *Epochs }

func (k epochKeys) of(a service.Approval) service.Keys { return k.chain.Load().of(a.Epoch).Keys() }

// Create implements service.Keys. It gives no key that the epoch of its stamps would lack.
func (k epochKeys) Create(ctx context.Context, r service.CreateKeys, a service.Approval) (service.Created, error) {
	if c := k.chain.Load(); c.of(a.Epoch).firstCell > c.stamping.firstCell {
		return service.Created{}, &service.Refusal{Code: service.Retry, Message: "the successor makes keys once it gets the new request IDs, " +
			"which it does within seconds of being able to sign; if this lasts, ask its parties' /readyz why they cannot"}
	}
	return k.of(a).Create(ctx, r, a)
}

// List implements service.Keys.
func (k epochKeys) List(ctx context.Context, r service.ListKeys, a service.Approval) (service.KeyPage, error) {
	return k.of(a).List(ctx, r, a)
}

// Find implements service.Keys.
func (k epochKeys) Find(ctx context.Context, r service.FindKey, a service.Approval) (service.KeyInfo, error) {
	return k.of(a).Find(ctx, r, a)
}

// FindAll implements service.Keys.
func (k epochKeys) FindAll(ctx context.Context, r service.FindKeys, a service.Approval) ([]service.Finding, error) {
	return k.of(a).FindAll(ctx, r, a)
}

// Vouch implements service.Keys.
func (k epochKeys) Vouch(ctx context.Context, r service.VouchKeys, a service.Approval) ([]service.Voucher, error) {
	return k.of(a).Vouch(ctx, r, a)
}

// Get implements service.Keys.
func (k epochKeys) Get(ctx context.Context, r service.GetKey, a service.Approval) (service.KeyInfo, error) {
	return k.of(a).Get(ctx, r, a)
}
