package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
)

// A backup has the records of freezes too, or a restore would thaw every key (rule 36).
// Each export adds those that are new, in files that are named by their hashes.

var freezesName = regexp.MustCompile("^freezes-[0-9a-f]{64}$")

func freezesFile(hash ident.Digest) string { return fmt.Sprintf("freezes-%x", hash[:]) }

// freezesHash undoes freezesFile.
func freezesHash(name string) (hash ident.Digest) {
	_, _ = hex.Decode(hash[:], []byte(name[len("freezes-"):]))
	return hash
}

const freezesPerFile = 4 << 20 // bytes

// freezes is the records that have been met so far, in a backup or on a party's disk.
type freezes struct {
	Operator
	freeze.Table

	later   []*manifest.Manifest // successors, whose records the party obeys too
	sound   []ident.Digest       // the files that were read or written
	unsound map[string]error     // by name
}

func (o Operator) newFreezes() *freezes { return &freezes{Operator: o, unsound: map[string]error{}} }

// ownFreezes reads the party's records. It has checked and sealed each, so their certificates are not checked again.
func (o Operator) ownFreezes() (*freezes, error) {
	f := o.newFreezes()
	return f, o.eachFreeze(func(encoded []byte) error {
		r, err := f.news(encoded)
		if r != nil {
			f.Apply(&r.Change)
		}
		return err
	})
}

func (o Operator) eachFreeze(visit func(record []byte) error) error {
	if o.StoredFreezes == nil {
		return nil
	}
	return o.StoredFreezes(visit)
}

type recordList [][]byte

func (l *recordList) fields(c *codec.Codec) {
	codec.List(c, (*[][]byte)(l), freezesPerFile, func(r *[]byte, c *codec.Codec) { c.Bytes(r, freeze.MaxBytes) })
}

// news returns a record if it would change the table.
func (f *freezes) news(encoded []byte) (*freeze.Record, error) {
	r := new(freeze.Record)
	if codec.Decode(encoded, r.Fields) != nil {
		return nil, ErrDamaged
	}
	if !f.Lacks(&r.Change) {
		return nil, nil
	}
	return r, nil
}

// errUncertified is not ErrDamaged, since the other records of its file count.
var errUncertified = errors.New("a record of freezes lacks the certificate of an epoch that the backup names; export from a party that knows of the successor")

// noteSuccessors takes the party's successor, and the index's if that is signed as a party would demand.
func (f *freezes) noteSuccessors(inv *inventory) {
	f.later = []*manifest.Manifest{f.Successor}
	if named, err := manifest.Parse(inv.successor); err == nil {
		history, _ := manifest.NewHistory(f.Manifest).With(named)
		f.later = append(f.later, history.Successor())
	}
	f.later = slices.DeleteFunc(f.later, func(m *manifest.Manifest) bool { return m == nil })
}

// take merges a record, and reports whether that changed anything.
func (f *freezes) take(encoded []byte) (news bool, _ error) {
	r, err := f.news(encoded)
	if r == nil {
		return false, err
	}
	if !r.Valid(f.Manifest) && !slices.ContainsFunc(f.later, r.Valid) {
		return false, errUncertified
	}
	f.Apply(&r.Change)
	return true, nil
}

// problems names the files that are unsound, or listed and gone, and says if the index has counted more freezes.
// A mirror keeps the damaged files that an export removes, so one that the index does not list counts as gone.
func (f *freezes) problems(inv *inventory) (problems []error) {
	listsAll := inv.index != nil && inv.index.version >= indexVersion
	for _, name := range slices.Sorted(maps.Keys(f.unsound)) {
		if why := f.unsound[name]; !listsAll || !looksDamaged(why) || slices.Contains(inv.freezeFiles, freezesHash(name)) {
			problems = append(problems, why)
		}
	}
	if f.Weight() < inv.freezes {
		problems = append(problems, errors.New("the backup has lost some of its freezes; export again, or after a restore repeat them"))
	}
	return problems
}

// merge takes a backup's records, and passes visit, if that is not nil, those of each file that were news.
func (f *freezes) merge(backup fs.FS, inv *inventory, visit func(records [][]byte) error) error {
	f.noteSuccessors(inv)
	names := slices.Clone(inv.freezesFound)
	for _, hash := range inv.freezeFiles { // since no count shows a lost thaw
		names = append(names, freezesFile(hash))
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		news, err := f.readOne(backup, name)
		if err != nil {
			f.unsound[name] = err
		}
		if len(news) == 0 || visit == nil {
			continue
		}
		if err := visit(news); err != nil {
			return err
		}
	}
	return nil
}

func (f *freezes) readOne(backup fs.FS, name string) (news [][]byte, _ error) {
	plain, _, err := f.readFile(backup, name)
	if err != nil {
		return nil, err
	}
	var records recordList
	if codec.Decode(plain, records.fields) != nil {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	for _, r := range records {
		fresh, err := f.take(r)
		if err != nil {
			return news, fmt.Errorf("%s: %w", name, err)
		}
		if fresh {
			news = append(news, r)
		}
	}
	f.sound = append(f.sound, sha256.Sum256(plain))
	return news, nil
}

// export adds the party's records that the backup lacks, and notes what the next index is to say of them.
func (f *freezes) export(to directory, inv *inventory) error {
	if err := f.merge(os.DirFS(to.path), inv, nil); err != nil {
		return err
	}
	if err := f.addStored(to); err != nil {
		return err
	}
	f.removeSuperseded(to, inv)
	inv.freezes = max(inv.freezes, f.Weight())
	inv.freezeFiles = f.sound
	for _, name := range slices.Sorted(maps.Keys(f.unsound)) {
		inv.freezeFiles = append(inv.freezeFiles, freezesHash(name))
	}
	return nil
}

// removeSuperseded deletes the damaged files, once others have as many freezes as the index has counted.
func (f *freezes) removeSuperseded(to directory, inv *inventory) {
	maps.DeleteFunc(f.unsound, func(_ string, why error) bool { return errors.Is(why, fs.ErrNotExist) })
	if inv.sound == 0 || f.Weight() < inv.freezes {
		return
	}
	for name, why := range f.unsound {
		if (errors.Is(why, ErrDamaged) || isForeign(why) && len(inv.foreign) == 0) && os.Remove(filepath.Join(to.path, name)) == nil {
			delete(f.unsound, name)
		}
	}
}

func (f *freezes) addStored(to directory) error {
	var lacking recordList
	size := 0
	err := f.eachFreeze(func(record []byte) error {
		if news, err := f.take(record); errors.Is(err, errUncertified) {
			return nil // the rest are still exported, and a comparison misses this one
		} else if !news {
			return err
		}
		lacking = append(lacking, bytes.Clone(record))
		size += len(record)
		if size < freezesPerFile {
			return nil
		}
		size = 0
		return f.flush(to, &lacking)
	})
	if err != nil {
		return err
	}
	return f.flush(to, &lacking)
}

func (f *freezes) flush(to directory, records *recordList) error {
	if len(*records) == 0 {
		return nil
	}
	plain := codec.Append(nil, records.fields)
	*records = nil
	hash := sha256.Sum256(plain)
	f.sound = append(f.sound, hash)
	delete(f.unsound, freezesFile(hash))
	return f.writeFile(to, freezesFile(hash), plain)
}
