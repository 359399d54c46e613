package backup

import (
	"cmp"
	"fmt"

	"keelway.example/oncesig/internal/base/ident"
)

// A successor signs only once its handover has ended, and the transcript that says so holds no key. So that its
// file is not one on which every key depends, the index repeats it, and a retirement carries it too (rule 24).

// ending is the transcript that ends a handover.
type ending struct {
	id          ident.Digest
	estate      int    // how many keys were handed over
	certificate []byte // its encoded record
}

// ending returns nil for any other run.
func (x *run) ending() *ending {
	if !x.transcript.Closes() {
		return nil
	}
	return &ending{id: x.id, estate: x.transcript.Estate.Keys, certificate: x.record}
}

func (e *ending) isIn(f *file) bool { return f.ending != nil && f.ending.id == e.id }

// greater returns the ending that counts more keys. Either may be nil.
func greater(a, b *ending) *ending {
	if a == nil || b != nil && b.estate > a.estate {
		return b
	}
	return a
}

// ownEnding returns the one that counts the most keys, of those in a backup's files and its index, or nil.
func (c *check) ownEnding() *ending {
	best := c.in.readEnding(c.inv.ending)
	for _, f := range c.files {
		best = greater(best, f.ending)
	}
	return best
}

// anyEnding is ownEnding, or else the retirement's.
func (c *check) anyEnding() *ending {
	return cmp.Or(c.ownEnding(), c.in.readEnding([]byte(c.in.operator.Manifest.Ending)))
}

// readEnding returns nil for anything but a certified end of the handover to the party's epoch.
func (in inspector) readEnding(certificate []byte) *ending {
	x, err := in.parse(certificate)
	if err != nil || in.prove(x) != nil {
		return nil
	}
	return x.ending()
}

// uninherited counts the keys that were handed over, that the backup lacks, and that nobody has given up.
// A retirement gives them up, but only for a backup that was exported after the loss, and so has the ending.
func (c *check) uninherited() int {
	end := c.anyEnding()
	if end == nil || c.in.operator.Manifest.Retired && c.ownEnding() != nil {
		return 0
	}
	return max(0, end.estate-c.inherited)
}

// judgeHandover compares a successor's backup with the end of its handover.
func (c *check) judgeHandover() {
	m := c.in.operator.Manifest
	if m.Predecessor == nil {
		return
	}
	c.ending = c.anyEnding()
	c.Unended = c.ending == nil
	switch lacking := c.uninherited(); {
	case !m.Retired:
		c.Uninherited = lacking
	case lacking > 0 && len(c.Problems) == 0:
		c.Problems = append(c.Problems, fmt.Errorf("the backup lacks the end of the handover, and %d of its keys; use a later one", lacking))
	}
}
