package ledger

import (
	"fmt"
	"slices"
)

// Call is a question or a request to sign, from when it is sent.
type Call struct {
	l     *Ledger
	via   Node
	cells []Cell
	bound []*Fact // at its start
}

// Call is for one that is about to be sent, and that any of some cells may answer.
func (l *Ledger) Call(via Node, cells ...Cell) *Call {
	c := &Call{l: l, via: via, cells: cells}
	c.bound = slices.DeleteFunc(slices.Clone(l.facts), func(f *Fact) bool { return !c.boundBy(f) })
	return c
}

func (c *Call) boundBy(f *Fact) bool {
	return !slices.ContainsFunc(c.cells, func(cell Cell) bool { return !c.l.binds(f, c.via, cell) })
}

// find returns a fact of some kind that has bound the call since its start, and passes a test, or nil.
func (c *Call) find(kind Kind, test func(*Fact) bool) *Fact {
	for _, f := range c.bound {
		if f.Kind == kind && test(f) && c.boundBy(f) {
			return f
		}
	}
	return nil
}

// Signed judges a signature.
func (c *Call) Signed(key string) error {
	if f := c.find(Revocation, func(f *Fact) bool { return f.Key == key }); f != nil {
		return c.broke(ErrRevokedSigns, f)
	}
	return c.Thawed(key)
}

// Thawed judges word that a key is not frozen.
func (c *Call) Thawed(key string) error {
	inForce := func(freeze *Fact) bool {
		return freeze.Key == key && !slices.ContainsFunc(c.l.facts, func(thaw *Fact) bool {
			// The thaw of a freeze that had been answered before this one was asked for cannot end it.
			return thaw.Kind == Thaw && thaw.Key == key && !thaw.Ends.answered.before(freeze.asked)
		})
	}
	if f := c.find(Freeze, inForce); f != nil {
		return c.broke(ErrFrozenSigns, f)
	}
	return nil
}

// Denied judges a refusal to sign.
func (c *Call) Denied(key string) error {
	if !c.Free(key) {
		return nil
	}
	return c.Frozen(key)
}

// Frozen judges word that a key is frozen.
func (c *Call) Frozen(key string) error {
	if c.mayBeFrozen(key) {
		return nil
	}
	return fmt.Errorf("%w: %.8s, through %v in %v", ErrThawUndone, key, c.via, c.cells)
}

// Free reports whether nothing may stop a key.
func (c *Call) Free(key string) bool {
	return !c.mayBeFrozen(key) && !slices.ContainsFunc(c.l.facts, func(f *Fact) bool { return f.Kind == Revocation && f.Key == key })
}

func (c *Call) mayBeFrozen(key string) bool {
	return slices.ContainsFunc(c.l.facts, func(freeze *Fact) bool {
		ends := func(thaw *Fact) bool {
			return thaw.Key == key && (thaw.Ends == freeze || freeze.answered.before(thaw.Ends.asked))
		}
		return freeze.Kind == Freeze && freeze.Key == key && c.find(Thaw, ends) == nil
	})
}

// Named judges word that a label has a key.
func (c *Call) Named(label, key string) error {
	named := func(f *Fact) bool { return f.Label == label }
	bound := c.find(Label, named)
	if bound == nil {
		return nil
	}
	// Once a label has been forgotten and given again, either key may turn up. One of the two calls
	// may have had no answer, but a disk was then lost between the first's start and the last's end.
	given := slices.ContainsFunc(c.l.facts, func(f *Fact) bool {
		forgotten := c.l.lostBetween(f.asked, f.answered) || c.l.lostBetween(f.asked, bound.answered)
		unheard := !f.confirmed && f.Call != nil && f.Call != c && forgotten && f.Call.find(Label, named) == nil
		return named(f) && (unheard || f.confirmed && f.Key == key)
	})
	if !given {
		return c.broke(ErrSecondKey, bound)
	}
	return nil
}

// Unknown judges word that there is no key with some ID or label.
func (c *Call) Unknown(name string) error {
	if f := c.find(Label, func(f *Fact) bool { return f.Label == name || f.Key == name }); f != nil {
		return c.broke(ErrKeyUnknown, f)
	}
	return nil
}

func (c *Call) broke(promise error, f *Fact) error {
	return fmt.Errorf("%w: the %s of %.8s in epoch %d, through %v in %v", promise, f.Kind, f.Key, f.Epoch, c.via, c.cells)
}

// Alarm judges one that says that a party has lost something. If a cell may have lost it, any party may come to lack it.
func (l *Ledger) Alarm(about Node, text string) error {
	for n := range l.replaced {
		if n == about || l.replacedSince(n.Cell, 0) >= l.t {
			return nil
		}
	}
	return fmt.Errorf("%w about %v: %s", ErrFalseAlarm, about, text)
}
