package check

import (
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

// Once a policy disables any key, a question about a path is judged by the child's key too. A few hundred of those would
// make a step miss its heartbeats, so they are derived in a job first. What is asked for beyond the bound is derived in the step.

const maxChildren = 2048

// Use is a key, or its child at a path.
type Use struct {
	Key  ident.Key
	Path string
}

type children struct {
	mu           sync.Mutex
	newer, older map[Use]frost.Child

	deriving int // for steps only
}

func (all *children) find(u Use) (frost.Child, bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if child, found := all.newer[u]; found {
		return child, true
	}
	child, found := all.older[u]
	return child, found
}

func (c *Checker) underived(u Use) bool {
	if u.Path == "" || c.Work == nil || !c.Gate().DisablesAny() {
		return false
	}
	_, found := c.children.find(u)
	return !found
}

// Has reports whether a key is in RAM, and its child at hand if that matters.
func (c *Checker) Has(u Use) bool { return c.Keys.Find(u.Key) != nil && !c.underived(u) }

// childOf has the identity for a key if there is no such child.
func (c *Checker) childOf(u Use) frost.Child {
	if child, found := c.children.find(u); found {
		return child
	}
	return c.Binding.SignersOf([]frost.Order{{Key: curve.Encoded(u.Key), Path: u.Path}})[0]
}

// derive is a step. It calls done before it returns if there is nothing to derive.
func (c *Checker) derive(uses []Use, done func()) {
	all := &c.children
	if uses = slices.DeleteFunc(uses, func(u Use) bool { return !c.underived(u) }); len(uses) == 0 || all.deriving+len(uses) > maxChildren {
		done()
		return
	}
	all.deriving += len(uses)
	c.Work(func() {
		orders := make([]frost.Order, len(uses))
		for i, u := range uses {
			orders[i] = frost.Order{Key: curve.Encoded(u.Key), Path: u.Path}
		}
		signers := c.Binding.SignersOf(orders)
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.newer == nil || len(all.newer) >= maxChildren {
			all.newer, all.older = map[Use]frost.Child{}, all.newer
		}
		for i, u := range uses {
			all.newer[u] = signers[i]
		}
	}, func() {
		all.deriving -= len(uses)
		done()
	})
}
