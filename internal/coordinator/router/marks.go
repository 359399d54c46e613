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

// anchorWait is how much longer than the round trip a poll waits for each cell that can sign, the lowest first, until one witnesses it.
// Any two gateways that get the same one's answer share a party.
const anchorWait = 150 * time.Millisecond

// ShowMarks shows a store's marks to every cell of every epoch, and returns once one has witnessed them (rule 40).
// The gateway has heard that cell's lists by then, and hears the others' when they come. listen is called in the step in which a cell is asked.
func (e *Epochs) ShowMarks(ctx context.Context, g *marking.Gateway, marks []mark.Signed, listen func() marking.Ear) error {
	type poll struct {
		verdict chan *service.Refusal
		until   time.Time
	}
	var anchors []poll
	var cells []*cell
	for _, x := range slices.Backward(e.chain.Load().epochs) {
		cells = append(cells, x.view.Load().listed()...)
	}
	verdicts := make(chan *service.Refusal, len(cells))
	for _, c := range cells {
		p := poll{verdict: make(chan *service.Refusal, 1)}
		c.Step(func() {
			p.until = time.Now().Add(c.machine.Marking().Trip() + anchorWait)
			c.machine.Marking().Show(g, marks, listen(), func(no *service.Refusal) {
				p.verdict <- no
				verdicts <- no
			})
		})
		if c.able() {
			anchors = append(anchors, p)
		}
	}
	for _, p := range anchors {
		select {
		case no := <-p.verdict:
			if no == nil {
				return nil
			}
		case <-time.After(time.Until(p.until)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	var refusal *service.Refusal
	for range cells {
		select {
		case no := <-verdicts:
			if no == nil {
				return nil
			}
			refusal = cmp.Or(refusal, no)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return refusal
}

// Relay implements service.Poller.
func (e *Epochs) Relay(ctx context.Context, store mark.Store, marks []mark.Signed) ([]mark.Tagged, error) {
	var mu sync.Mutex
	heard := map[mark.Tagged]bool{}
	hear := func(list []mark.Tagged) {
		mu.Lock()
		defer mu.Unlock()
		for _, m := range list {
			heard[m] = true
		}
	}
	err := e.ShowMarks(ctx, &marking.Gateway{Relayed: store}, marks, func() marking.Ear { return hear })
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
