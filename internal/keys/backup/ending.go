package backup

import (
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

// ending returns the one that counts the most keys, of those in a backup's files and its index, or nil.
func (o Operator) ending(r *Report, inv *inventory) *ending {
	best := o.readEnding(inv.ending)
	for _, x := range r.runs {
		if x.ending != nil && (best == nil || x.ending.estate > best.estate) {
			best = x.ending
		}
	}
	return best
}

// readEnding returns nil for anything but a certified end of the handover to the party's epoch.
func (o Operator) readEnding(certificate []byte) *ending {
	if x := o.inspector(nil).record(certificate).run; x != nil {
		return x.ending
	}
	return nil
}

// judgeHandover compares a successor's backup with the end of its handover.
func (o Operator) judgeHandover(r *Report, inv *inventory) {
	if o.Manifest.Predecessor == nil {
		return
	}
	r.ending = o.ending(r, inv)
	own := r.ending != nil
	if !own {
		r.ending = o.readEnding([]byte(o.Manifest.Ending))
	}
	if r.ending == nil {
		r.Unended = true
		return
	}
	inherited := map[ident.Key]bool{}
	for _, x := range r.runs {
		for i := 0; i < len(x.keys) && !x.made; i++ {
			inherited[x.keys[i].ID] = true
		}
	}
	lacking := max(0, r.ending.estate-len(inherited))
	if !o.Manifest.Retired {
		r.Uninherited = lacking
	}
	// Nobody has given those keys up: a backup that was exported after a loss has the ending.
	if !own && lacking > 0 && len(r.Problems) == 0 {
		r.Problems = append(r.Problems, fmt.Errorf("the backup lacks the end of the handover, and %d of its keys; use a later one", lacking))
	}
}
