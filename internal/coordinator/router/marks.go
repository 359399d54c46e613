package router

import (
	"cmp"
	"context"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const (
	// homeWait is how long a poll about marks prefers the cell that gets new IDs. Gateways that share it then share a party.
	homeWait = 150 * time.Millisecond
	// carryEvery is how often earlier epochs' marks are taken to the newest.
	carryEvery = time.Second
)

// ShowMarks shows a store's marks to every cell of every epoch, and returns once one has witnessed them (rule 40).
// It passes hear each party's list, unchecked, from any goroutine: that cell's before it returns, and the others' when they come.
func (e *Epochs) ShowMarks(ctx context.Context, store mark.Store, marks []mark.Signed, hear func([]mark.Signed)) error {
	type verdict struct {
		cell *cell
		no   *service.Refusal
	}
	var cells []*cell
	chain := e.chain.Load()
	for _, x := range chain.epochs {
		cells = append(cells, x.view.Load().listed()...)
	}
	verdicts := make(chan verdict, len(cells))
	for _, c := range cells {
		c.Step(func() {
			c.machine.Marking().Show(store, marks, func(lists [][]mark.Signed, no *service.Refusal) {
				go func() {
					for _, list := range lists {
						hear(list)
					}
					verdicts <- verdict{c, no}
				}()
			})
		})
	}
	var refusal *service.Refusal
	home, witnessed, impatient := chain.stamping.view.Load().serving(), false, time.After(homeWait)
	for left := len(cells); left > 0 && (home != nil || !witnessed); {
		select {
		case v := <-verdicts:
			left--
			witnessed, refusal = witnessed || v.no == nil, cmp.Or(refusal, v.no)
			if v.cell == home {
				home = nil
			}
		case <-impatient:
			home = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if !witnessed {
		return refusal
	}
	return nil
}

// carryMarks takes the earlier epochs' marks to the newest, so that they outlast a succession during which their gateways are stopped.
// It needs the lock.
func (e *Epochs) carryMarks(c *chain, now time.Time) {
	if len(c.epochs) < 2 || now.Sub(e.carried) < carryEvery {
		return
	}
	e.carried = now
	newest := c.epochs[0].view.Load().listed()
	deliver := func(page *wire.MarkCopy) {
		for _, to := range newest {
			go to.Step(func() { to.machine.Marking().Deliver(page) })
		}
	}
	for _, x := range c.epochs[1:] {
		for _, from := range x.view.Load().all {
			from.Step(func() { from.machine.Marking().Collect(deliver) })
		}
	}
}
