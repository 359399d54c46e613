package backup

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

// Of two exports at once, the slower replaces the index with one that may know less. So each first writes a
// copy under a name of its own, and removes only the copies that it has read. Readers add all of them up.
// That needs no lock, which a share may lack and a paused export would hold.

const copyPrefix = indexName + "-"

// inventory is all that the index and its copies say.
type inventory struct {
	*index    // nil if it is not sound
	err       error
	standings map[ident.Digest]standing // of every transcript that any of them lists
	successor []byte                    // as the latest of them that names one has it
	copies    []string                  // those that an export may remove
	unread    []string                  // those that it may not, since they could not be opened
	problems  []error                   // with copies
}

func (o Operator) takeInventory(backup fs.FS) inventory {
	inv := inventory{standings: map[ident.Digest]standing{}}
	inv.index, inv.err = o.readIndex(backup, indexName)
	var sound []*index
	names, _ := fs.Glob(backup, copyPrefix+"*") // the pattern is sound
	for _, name := range names {
		x, err := o.readIndex(backup, name)
		if err == nil {
			sound = append(sound, x)
		} else if !errors.Is(err, fs.ErrNotExist) { // a later copy may just have taken its place
			inv.problems = append(inv.problems, err)
		}
		if err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, ErrCluster) || errors.Is(err, ErrVersion) {
			inv.copies = append(inv.copies, name)
		} else {
			inv.unread = append(inv.unread, name)
		}
	}
	if inv.err == nil {
		sound = append(sound, inv.index)
	}
	slices.SortStableFunc(sound, func(a, b *index) int { return cmp.Compare(a.unix, b.unix) })
	for _, x := range sound {
		inv.add(x)
	}
	return inv
}

// add takes in an index that is later than those before it.
func (inv *inventory) add(x *index) {
	if len(x.successor) > 0 {
		inv.successor = x.successor
	}
	said := x.byID()
	for _, id := range x.ids {
		inv.standings[id] = updated(inv.standings[id], said[id])
	}
}

func (inv *inventory) listed() []ident.Digest { return slices.Collect(maps.Keys(inv.standings)) }

// stillUnread names the copies that no export of this user's can mend, and that would fail its restore.
// It tries them again, since another export may only just have written one.
func (o Operator) stillUnread(backup fs.FS, inv inventory) (problems []error) {
	for _, name := range inv.unread {
		if _, err := o.readIndex(backup, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			problems = append(problems, fmt.Errorf("%w; let this user read that file, or export once as its owner", err))
		}
	}
	return problems
}

// replaceIndex writes an index that has all that an inventory had.
func (o Operator) replaceIndex(to directory, inv inventory, plain []byte) error {
	for _, name := range []string{copyPrefix + rand.Text(), indexName} {
		if err := o.writeFile(to, name, plain); err != nil {
			return err
		}
	}
	for _, name := range inv.copies {
		os.Remove(filepath.Join(to.path, name)) // one that stays does no harm
	}
	return nil
}
