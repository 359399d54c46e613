package router

import (
	"slices"

	"keelway.example/oncesig/internal/trust/manifest"
)

// A coordinator hears of a successor from the old parties, long before its owner installs that manifest. It links to the new
// parties at once, so that what it knows holds there, and a freeze can succeed meanwhile (rule 41). They also witness its job store (rule 40), and get no other call.

// ahead is the epochs that follow the installed one and may sign, newest first.
type ahead struct {
	furthest *manifest.Manifest
	epochs   []*epoch
}

// lookAhead needs the lock.
func (e *Epochs) lookAhead() {
	c := *e.chain.Load()
	installed := c.epochs[0].view.Load().manifest
	furthest := e.cfg.Note.Memo().Successor(installed.Cluster().ID)
	if furthest == c.ahead.furthest {
		return
	}
	c.ahead.close()
	c.ahead = ahead{furthest: furthest}
	for _, m := range furthest.Signing() {
		if m.FirstCell > installed.FirstCell && e.listedIn(m, installed) {
			x := &epoch{Router: New(e.cfg), id: m.Cluster().ID, firstCell: m.FirstCell}
			x.Adopt(m)
			c.ahead.epochs = append(c.ahead.epochs, x)
		}
	}
	e.chain.Store(&c)
	if len(c.ahead.epochs) > 0 {
		for _, old := range c.epochs[0].view.Load().all {
			old.Step(func() { old.machine.Marking().Carry = e.carryMarks })
		}
	}
}

func (a ahead) close() {
	for _, x := range a.epochs {
		x.dismiss("closing the links to a successor, to follow a later manifest")
	}
}

// signing is every epoch that can sign, newest first, as far as this coordinator is linked to them.
func (c *chain) signing() []*epoch { return slices.Concat(c.ahead.epochs, c.epochs) }
