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

// anchorWait is how much longer than the round trip a poll waits for each cell that can sign, an epoch's lowest first, until one
// of that epoch witnesses it. Any two gateways that get the same one's answer share a party, even if one knows no earlier epoch.
const anchorWait = 150 * time.Millisecond

// poll is one cell's part in showing some marks.
type poll struct {
	verdict chan *service.Refusal
	until   time.Time
}

// ShowMarks shows a store's marks to every cell of every epoch, installed or not, and returns once one has witnessed them (rule 40).
// The gateway has heard that cell's lists by then, and hears the others' when they come. listen is called in the step in which a cell is asked.
func (e *Epochs) ShowMarks(ctx context.Context, g *marking.Gateway, marks []mark.Signed, listen func() marking.Ear) error {
	chain := e.chain.Load()
	if err := e.missesSuccessor(chain); err != nil {
		return err
	}
	var cells [][]*cell
	total := 0
	for _, x := range chain.signing() {
		listed := x.view.Load().listed()
		cells, total = append(cells, listed), total+len(listed)
	}
	anchors, verdicts := make([][]poll, len(cells)), make(chan *service.Refusal, total)
	for epoch := range cells {
		for _, c := range cells[epoch] {
			p := poll{verdict: make(chan *service.Refusal, 1)}
			c.Step(func() {
				p.until = time.Now().Add(c.machine.Marking().Trip() + anchorWait)
				c.machine.Marking().Show(g, marks, listen(), func(no *service.Refusal) {
					p.verdict <- no
					verdicts <- no
				})
			})
			if c.able() {
				anchors[epoch] = append(anchors[epoch], p)
			}
		}
	}
	for _, polls := range anchors {
		awaitOne(polls)
	}
	var refusal *service.Refusal
	for range total {
		select {
		case no := <-verdicts:
			if no == nil {
				return e.missesSuccessor(chain) // of which it may have heard since
			}
			refusal = cmp.Or(refusal, no)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return refusal
}

// awaitOne waits for each poll in turn, until one has succeeded.
func awaitOne(anchors []poll) {
	for _, p := range anchors {
		select {
		case no := <-p.verdict:
			if no == nil {
				return
			}
		case <-time.After(time.Until(p.until)):
		}
	}
}

// missesSuccessor refuses a poll that would pass by a successor which may be up, since a gateway there would not hear of its marks.
func (e *Epochs) missesSuccessor(c *chain) error {
	installed := c.epochs[0].view.Load().manifest
	next := e.cfg.Note.Memo().Successor(installed.Cluster().ID)
	follows, signing := next != nil && next.FirstCell > installed.FirstCell, c.signing()
	linking := func(x *epoch) bool { return time.Since(x.started) < settling && x.view.Load().serving() == nil }
	switch {
	case follows && !e.listedIn(next, installed):
		return &service.Refusal{Code: service.Retry, Message: "the cluster has a successor, which must witness the job store; have its operators add this coordinator"}
	case follows && next != c.ahead.furthest, slices.ContainsFunc(signing[:len(signing)-1], linking):
		return &service.Refusal{Code: service.Retry, Message: "this coordinator is linking to the cluster's successor; try again shortly"}
	}
	return nil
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
	if epochs := e.chain.Load().signing(); len(epochs) > 1 {
		for _, c := range epochs[0].view.Load().listed() {
			go c.Step(func() { c.machine.Marking().Deliver(page) })
		}
	}
}
