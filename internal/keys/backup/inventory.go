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
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/keys/transcripts"
)

// Of two exports at once, the slower replaces the index with one that may know less. So each first writes a
// copy under a name of its own, and removes only the copies that it has read. Readers add all of them up.
// That needs no lock, which a share may lack and a paused export would hold. It also leaves all that the
// index says in two files, so that damage to one loses nothing.
//
// A mirror keeps the copies that an export removes. So while the index has its twin, a damaged copy counts as one that is gone.

const copyPrefix = indexName + "-"

// copyName matches only what replaceIndex makes. Any other file in the directory is its operator's.
var copyName = regexp.MustCompile("^" + copyPrefix + "[A-Z2-7]{26}$")

// fileName is the ID of the one transcript in a file, or the hash of a pack's contents.
type fileName struct {
	id     ident.Digest
	packed bool
}

func (n fileName) path() string {
	if n.packed {
		return store.FileName(transcriptDir, n.id) + packSuffix
	}
	return store.FileName(transcriptDir, n.id)
}

// file is one that holds transcripts, or should.
type file struct {
	fileName
	number    int        // among a report's files
	listedBy  int        // the last index that lists it, counting from 1
	standings []standing // of its runs
	marks     []mark     // by party: how the pack looked when that party last found it sound

	// Once it has been looked at.
	sound    []bool
	ending   *ending
	problems []error
}

// inventory is all that the index, its copies and the names of the transcripts' files say.
type inventory struct {
	index        *index // nil if it is not sound
	indexErr     error
	sound        int                // of the index and its copies
	foreign      []error            // of those that are another cluster's or a newer release's, or look so
	files        map[fileName]*file // all that are listed, or are there
	successor    []byte             // as the latest index that names one has it
	ending       []byte             // likewise
	freezeFiles  []ident.Digest     // as the latest index has them
	last         ident.Digest       // likewise
	freezesFound []string           // the files of freezes that are there
	inherited    int                // the most that any index has counted
	freezes      uint64             // likewise
	copies       []string           // those that an export may remove
	problems     []error
}

func (o Operator) takeInventory(backup fs.FS) *inventory {
	inv := &inventory{files: map[fileName]*file{}}
	var sound []*index
	var damaged []error // of copies
	for _, name := range inv.list(backup, ".") {
		if freezesName.MatchString(name) {
			inv.freezesFound = append(inv.freezesFound, name)
		}
		if !copyName.MatchString(name) {
			continue
		}
		x, err := o.readIndex(backup, name)
		switch {
		case err == nil:
			sound = append(sound, x)
			inv.copies = append(inv.copies, name)
		case errors.Is(err, fs.ErrNotExist): // a later copy has just taken its place
		case looksDamaged(err):
			inv.copies = append(inv.copies, name)
			if _, odd := sizeOf(backup, name, maxEnvelope); odd != nil { // no export wrote that
				inv.fault(err)
			} else {
				damaged = append(damaged, err)
			}
		default: // it may know more than the rest, so it stays
			inv.fault(fmt.Errorf("%w; let this user read that file, or export once as its owner", err))
		}
	}
	inv.index, inv.indexErr = o.readIndex(backup, indexName)
	if inv.index == nil || !slices.ContainsFunc(sound, func(x *index) bool { return x.signature == inv.index.signature }) {
		for _, err := range damaged {
			inv.fault(err)
		}
	}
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
		name, packed := strings.CutSuffix(name, packSuffix)
		if id, ok := transcripts.ParseName(name); ok {
			inv.file(fileName{id, packed})
		}
	}
	// A pack is written before its contents, so those show that it is missing even if the index is an older one.
	for _, name := range inv.list(backup, contentsDir) {
		if id, ok := transcripts.ParseName(name); ok {
			inv.file(fileName{id, true})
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

func looksDamaged(err error) bool { return errors.Is(err, ErrDamaged) || isForeign(err) }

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
	inv.freezeFiles, inv.last = x.freezeFiles, x.last
	inv.inherited = max(inv.inherited, x.inherited)
	inv.freezes = max(inv.freezes, x.freezes)
	for i, id := range x.ids {
		said := unstated
		if x.version >= standingsVersion {
			said = x.standings[i]
		}
		inv.update(fileName{id: id}, []standing{said})
	}
	for _, p := range x.packs {
		inv.update(fileName{p.id, true}, p.eachStanding()).marks = p.marks
	}
}

func (inv *inventory) file(name fileName) *file {
	if inv.files[name] == nil {
		inv.files[name] = &file{fileName: name}
	}
	return inv.files[name]
}

// update lists a file, and takes later news of its runs' standings.
func (inv *inventory) update(name fileName, now []standing) *file {
	f := inv.file(name)
	for i := range min(len(now), len(f.standings)) {
		now[i] = updated(f.standings[i], now[i])
	}
	if len(now) >= len(f.standings) { // an export that could not read a pack lists no standing for it
		f.standings = now
	}
	f.listedBy = inv.sound
	return f
}

// ordered numbers the files, so that those which a later index lists come later.
func (inv *inventory) ordered() []*file {
	files := slices.SortedFunc(maps.Values(inv.files), func(a, b *file) int {
		return cmp.Or(cmp.Compare(a.listedBy, b.listedBy), compareIDs(a.id, b.id))
	})
	for i, f := range files {
		f.number = i
	}
	return files
}

func compareIDs(a, b ident.Digest) int { return bytes.Compare(a[:], b[:]) }

// mayReplace is an error if the index may be somebody else's. One flipped bit can make a file look
// so, and an export must mend that, so a sound copy outweighs one such file.
func (inv *inventory) mayReplace() error {
	switch {
	case isForeign(inv.indexErr) && (inv.sound == 0 || len(inv.foreign) > 1):
		return inv.indexErr
	case errors.Is(inv.indexErr, ErrDamaged) && inv.sound == 0 && len(inv.files) == 0:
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
