package router

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/freezing"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/freeze"
)

type outcome[T any] struct {
	value T
	no    *service.Refusal
}

// step is a call as it stands, for the first of some tries that share the rest of its time.
func step(ctx context.Context, a service.Approval, tries int) *freezing.Call {
	age := time.Since(service.Began(ctx))
	return &freezing.Call{Approval: a, Age: age, Reserve: max(service.FreezePatience-age, 0) / time.Duration(tries) * time.Duration(tries-1)}
}

// listed leaves out the removed cells that are still served. Changes succeed without them, so they may lack any.
func (v *view) listed() []*cell {
	return slices.DeleteFunc(slices.Clone(v.all), func(c *cell) bool { return v.manifest.Cell(c.number) == nil })
}

// inAnyCell tries one listed cell after another until one gives more than a retry. It starts with
// those that can sign, and of those with the lowest, which has new keys first.
func inAnyCell[T any](ctx context.Context, v *view, a service.Approval, ask func(*freezing.Desk, *freezing.Call, func(T, *service.Refusal))) (none T, _ error) {
	var ready, others []*cell
	for _, c := range v.listed() {
		if c.machine.Ready() {
			ready = append(ready, c)
		} else {
			others = append(others, c)
		}
	}
	var first *service.Refusal
	cells := append(ready, others...)
	for i, c := range cells {
		got, err := gather(ctx, []*cell{c}, func(c *cell, answer func(outcome[T])) {
			ask(c.machine.Freezing(), step(ctx, a, len(cells)-i), func(value T, no *service.Refusal) { answer(outcome[T]{value, no}) })
		})
		switch {
		case err != nil:
			return none, err
		case got[0].no == nil:
			return got[0].value, nil
		case got[0].no.Code != service.Retry:
			return none, got[0].no
		}
		first = cmp.Or(first, got[0].no)
	}
	return none, first
}

// States implements service.Freezer.
func (e *Epochs) States(ctx context.Context, q freeze.Query, a service.Approval) (service.Shown, error) {
	return inAnyCell(ctx, e.chain.Load().of(a.Epoch).view.Load(), a, func(d *freezing.Desk, call *freezing.Call, done func(service.Shown, *service.Refusal)) {
		d.Read(&q, call, done)
	})
}

// Certify implements service.Freezer. It takes any cell for a freeze, but every cell for a thaw, since each must first have the freeze that it ends. A cell
// that is cut off could otherwise thaw a higher mark than the others will give a freeze once it is removed.
func (e *Epochs) Certify(ctx context.Context, ch freeze.Change, a service.Approval) (*freeze.Record, error) {
	v := e.chain.Load().of(a.Epoch).view.Load()
	if !ch.Thaw {
		return inAnyCell(ctx, v, a, func(d *freezing.Desk, call *freezing.Call, done func(*freeze.Record, *service.Refusal)) {
			d.Certify(&ch, call, done)
		})
	}
	cells := v.listed()
	got, err := gather(ctx, cells, func(c *cell, answer func(outcome[*freeze.Record])) {
		c.machine.Freezing().Certify(&ch, step(ctx, a, 1), func(r *freeze.Record, no *service.Refusal) {
			answer(outcome[*freeze.Record]{r, cmp.Or(no, c.unasked(cells))})
		})
	})
	if err != nil {
		return nil, err
	}
	var retry *service.Refusal
	for _, one := range got {
		if one.no != nil && one.no.Code != service.Retry {
			return nil, one.no
		}
		retry = cmp.Or(retry, one.no)
	}
	if retry != nil {
		return nil, retry
	}
	return got[0].value, nil
}

// Store implements service.Freezer. It takes the word of every cell of every epoch that can sign (rule 31). A thaw is
// given to the epochs before its own too, but is done without them, since one that lacks it only goes on refusing (rule 43).
func (e *Epochs) Store(ctx context.Context, record *freeze.Record, a service.Approval) (service.Changed, error) {
	chain := e.chain.Load()
	epochs := chain.signing()
	stored, err := storeIn(ctx, epochs, record, a, freeze.Signatures{})
	if err == nil && record.Epoch != epochs[0].id && stored[0].no == nil { // old parties sign only on their successor's word
		stored, err = storeIn(ctx, epochs, record, a, stored[0].value.Synced)
	}
	if err != nil {
		return service.Changed{}, err
	}
	own := slices.Index(epochs, chain.of(a.Epoch))
	total := stored[own].value
	var no *service.Refusal
	if record.Thaw {
		stored = stored[:own+1]
	} else if len(chain.foreign) > 0 {
		no = &service.Refusal{Message: "an earlier epoch does not list this coordinator; ask another"}
	}
	for _, one := range stored {
		no = cmp.Or(no, one.no)
		total.Withstands = min(total.Withstands, one.value.Withstands)
	}
	if no != nil {
		return service.Changed{}, &service.Refusal{Code: service.Retry, Message: "the change may hold in only some cells: " + no.Message}
	}
	e.remember(ctx, chain, record)
	return total, nil
}

// storeIn asks every cell of some epochs at once, and gives an outcome for each epoch.
func storeIn(ctx context.Context, epochs []*epoch, record *freeze.Record, a service.Approval, taken freeze.Signatures,
) ([]outcome[service.Changed], error) {
	var cells []*cell
	var epochOf []int
	all := make([]outcome[service.Changed], len(epochs))
	for i, x := range epochs {
		own := x.view.Load().all
		cells, epochOf = append(cells, own...), append(epochOf, slices.Repeat([]int{i}, len(own))...)
		all[i].value.Withstands = ident.MaxParties
	}
	got, err := gather(ctx, cells, func(c *cell, answer func(outcome[service.Changed])) {
		call := step(ctx, a, 1)
		call.Taken = taken
		c.storeFreeze(record, call, cells, answer)
	})
	for i, one := range got {
		total := &all[epochOf[i]]
		total.no, total.value.Withstands = cmp.Or(total.no, one.no), min(total.value.Withstands, one.value.Withstands)
		if one.no == nil && one.value.Synced.Present() != 0 {
			total.value.Synced = one.value.Synced
		}
	}
	return all, err
}

// noteWait is for this coordinator's own disk, which must not hold up a freeze or a revocation.
const noteWait = 100 * time.Millisecond

// remember notes a change that is done, in case every party loses it before it is copied.
func (e *Epochs) remember(ctx context.Context, chain *chain, record *freeze.Record) {
	_ = e.cfg.Note.Memo().AddFreezes([][]byte{codec.Append(nil, record.Fields)}, chain.epochs[0].view.Load().manifest) // a repeat needs no certificate
	e.syncNote(ctx)
}

// syncNote comes before an answer that says that a fact holds.
func (e *Epochs) syncNote(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, noteWait)
	defer cancel()
	_ = e.cfg.Note.Sync(ctx) // a failure is logged
}

// storeFreeze is a step.
func (c *cell) storeFreeze(record *freeze.Record, call *freezing.Call, served []*cell, answer func(outcome[service.Changed])) {
	relay := c.machine.Relay()
	c.machine.Freezing().Store(record, call, func(result service.Changed, no *service.Refusal) {
		m := relay.History().InForce()
		if m.Cell(c.number) == nil && len(relay.Parties()) < m.Threshold { // it was removed, so its twins answer for it
			result = service.Changed{Withstands: ident.MaxParties}
			no = nil
		}
		answer(outcome[service.Changed]{result, cmp.Or(c.unasked(served), no)})
	})
}

// unasked is a step. It refuses if the parties' manifest lists a cell beyond some, as it may if this coordinator's is behind.
func (c *cell) unasked(asked []*cell) *service.Refusal {
	for _, listed := range c.machine.Relay().History().Latest().Cells {
		if !slices.ContainsFunc(asked, func(other *cell) bool { return other.number == listed.Number }) {
			return &service.Refusal{Code: service.Retry, Message: fmt.Sprintf("this coordinator's manifest lacks cell %d", listed.Number)}
		}
	}
	return nil
}
