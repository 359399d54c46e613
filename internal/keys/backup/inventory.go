package backup

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/transcripts"
)

// Of two exports at once, the slower replaces the index with one that may know less. So each first writes a
// copy under a name of its own, and removes only the copies that it has read. Readers add all of them up.
// That needs no lock, which a share may lack and a paused export would hold. It also leaves all that the
// index says in two files, so that damage to one loses nothing.

const copyPrefix = indexName + "-"

// copyName matches only what replaceIndex makes. Any other file in the directory is its operator's.
var copyName = regexp.MustCompile("^" + copyPrefix + "[A-Z2-7]{26}$")

// inventory is all that the index, its copies and the names of the transcripts' files say.
type inventory struct {
	index     *index // nil if it is not sound
	indexErr  error
	sound     int                       // of the index and its copies
	foreign   []error                   // of those that are another cluster's or a newer release's, or look so
	standings map[ident.Digest]standing // of every transcript that is listed, or has a file
	successor []byte                    // as the latest index that names one has it
	ending    []byte                    // likewise
	copies    []string                  // those that an export may remove
	problems  []error
}

func (o Operator) takeInventory(backup fs.FS) *inventory {
	inv := &inventory{standings: map[ident.Digest]standing{}}
	var sound []*index
	for _, name := range inv.list(backup, ".") {
		if !copyName.MatchString(name) {
			continue
		}
		x, err := o.readIndex(backup, name)
		switch {
		case err == nil:
			sound = append(sound, x)
			inv.copies = append(inv.copies, name)
		case errors.Is(err, fs.ErrNotExist): // a later copy has just taken its place
		case errors.Is(err, ErrDamaged) || isForeign(err):
			inv.copies = append(inv.copies, name)
			inv.fault(err)
		default: // it may know more than the rest, so it stays
			inv.fault(fmt.Errorf("%w; let this user read that file, or export once as its owner", err))
		}
	}
	inv.index, inv.indexErr = o.readIndex(backup, indexName)
	switch {
	case inv.indexErr == nil:
		sound = append(sound, inv.index)
	case len(sound) > 0:
		inv.fault(inv.indexErr)
	default:
		inv.fault(fmt.Errorf("%w (so missing files may go unnoticed)", inv.indexErr))
	}
	slices.SortStableFunc(sound, func(a, b *index) int { return cmp.Compare(a.unix, b.unix) })
	for _, x := range sound {
		inv.add(x)
	}
	for _, name := range inv.list(backup, transcriptDir) {
		if id, ok := transcripts.ParseName(name); ok {
			inv.update(id, unstated)
		}
	}
	return inv
}

// list returns as many of a directory's names as can be read. It looks at no file, so no bad one hides the rest.
func (inv *inventory) list(backup fs.FS, dir string) (names []string) {
	entries, err := fs.ReadDir(backup, dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		inv.fault(err)
	}
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names
}

func isForeign(err error) bool { return errors.Is(err, ErrCluster) || errors.Is(err, ErrVersion) }

func (inv *inventory) fault(err error) {
	inv.problems = append(inv.problems, err)
	if isForeign(err) {
		inv.foreign = append(inv.foreign, err)
	}
}

// add takes in an index that is later than those before it.
func (inv *inventory) add(x *index) {
	inv.sound++
	if len(x.successor) > 0 {
		inv.successor = x.successor
	}
	if len(x.ending) > 0 {
		inv.ending = x.ending
	}
	said := x.byID()
	for _, id := range x.ids {
		inv.update(id, said[id])
	}
}

// update lists a transcript, and takes later news of its standing.
func (inv *inventory) update(id ident.Digest, now standing) {
	inv.standings[id] = updated(inv.standings[id], now)
}

// ids returns those of all the transcripts, in order.
func (inv *inventory) ids() []ident.Digest {
	return slices.SortedFunc(maps.Keys(inv.standings), compareIDs)
}

func compareIDs(a, b ident.Digest) int { return bytes.Compare(a[:], b[:]) }

// mayReplace is an error if the index may be somebody else's. One flipped bit can make a file look
// so, and an export must mend that, so a sound copy outweighs one such file.
func (inv *inventory) mayReplace() error {
	switch {
	case isForeign(inv.indexErr) && (inv.sound == 0 || len(inv.foreign) > 1):
		return inv.indexErr
	case errors.Is(inv.indexErr, ErrDamaged) && inv.sound == 0 && len(inv.standings) == 0:
		return fmt.Errorf("%q is there already, and is not a backup's", indexName)
	}
	return nil
}

// replaceIndex writes an index that has all that an inventory had.
func (o Operator) replaceIndex(to directory, inv *inventory, plain []byte) error {
	for _, name := range []string{copyPrefix + rand.Text(), indexName} {
		if err := o.writeFile(to, name, plain); err != nil {
			return err
		}
	}
	for _, name := range inv.copies {
		os.Remove(filepath.Join(to.path, name)) // a sound one that stays does no harm, and the export names any other
	}
	return nil
}
