package router

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/coordinator/marking"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

// anchorWait is how much longer than the round trip a poll waits for the lowest cell that can sign. Any two gateways that get its answer share a party.
const anchorWait = 150 * time.Millisecond

// ShowMarks shows a store's marks to every cell of every epoch, and returns once one has witnessed them (rule 40).
// The gateway has heard that cell's lists by then, and hears the others' when they come.
func (e *Epochs) ShowMarks(ctx context.Context, g *marking.Gateway, marks []mark.Signed) error {
	type verdict struct {
		cell *cell
		no   *service.Refusal
	}
	var cells []*cell
	for _, x := range slices.Backward(e.chain.Load().epochs) {
		cells = append(cells, x.view.Load().listed()...)
	}
	var anchor *cell
	if i := slices.IndexFunc(cells, (*cell).able); i >= 0 {
		anchor = cells[i]
	}
	var trip time.Duration
	verdicts := make(chan verdict, len(cells))
	for _, c := range cells {
		c.Step(func() {
			if c == anchor {
				trip = c.machine.Marking().Trip()
			}
			c.machine.Marking().Show(g, marks, func(no *service.Refusal) { verdicts <- verdict{c, no} })
		})
	}
	var refusal *service.Refusal
	witnessed, impatient := false, time.After(trip+anchorWait)
	for left := len(cells); left > 0 && (anchor != nil || !witnessed); {
		select {
		case v := <-verdicts:
			left--
			witnessed, refusal = witnessed || v.no == nil, cmp.Or(refusal, v.no)
			if v.cell == anchor {
				anchor = nil
			}
		case <-impatient:
			anchor = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if !witnessed {
		return refusal
	}
	return nil
}

// Relay implements service.Poller.
func (e *Epochs) Relay(ctx context.Context, store mark.Store, marks []mark.Signed) ([]mark.Tagged, error) {
	var mu sync.Mutex
	heard := map[mark.Tagged]bool{}
	err := e.ShowMarks(ctx, &marking.Gateway{Relayed: store, Hear: func(list []mark.Tagged) {
		mu.Lock()
		defer mu.Unlock()
		for _, m := range list {
			heard[m] = true
		}
	}}, marks)
	mu.Lock()
	defer mu.Unlock()
	return slices.Collect(maps.Keys(heard)), err
}

// carryMarks takes an earlier epoch's marks to the newest, so that they outlast a succession during which their gateways are stopped. It is called in a step.
func (e *Epochs) carryMarks(page *wire.MarkCopy) {
	if epochs := e.chain.Load().epochs; len(epochs) > 1 {
		for _, c := range epochs[0].view.Load().listed() {
			go c.Step(func() { c.machine.Marking().Deliver(page) })
		}
	}
}
