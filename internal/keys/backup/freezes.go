package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/freeze"
)

// A backup has the records of freezes too, or a restore would thaw every key (rule 36).
// Each export adds those that are new, in files that are named by their hashes.

var freezesName = regexp.MustCompile("^freezes-[0-9a-f]{64}$")

func freezesFile(hash ident.Digest) string { return fmt.Sprintf("freezes-%x", hash[:]) }

const freezesPerFile = 4 << 20 // bytes

// Freezes is the records that have been met so far, in a backup or on a party's disk.
type Freezes struct {
	Operator
	freeze.Table
	Problems []error

	sound []ident.Digest // the files that were read or written
}

type recordList [][]byte

func (l *recordList) fields(c *codec.Codec) {
	codec.List(c, (*[][]byte)(l), freezesPerFile, func(r *[]byte, c *codec.Codec) { c.Bytes(r, freeze.MaxBytes) })
}

// Take merges a record, and reports whether that changed anything. A later epoch's records belong in its own backup.
func (f *Freezes) Take(encoded []byte) (news bool, _ error) {
	var r freeze.Record
	if codec.Decode(encoded, r.Fields) != nil {
		return false, ErrDamaged
	}
	if f.Manifest.Find(r.Epoch) == nil || !f.Lacks(&r.Change) {
		return false, nil
	}
	if !r.Valid(f.Manifest) {
		return false, ErrDamaged
	}
	f.Apply(&r.Change)
	return true, nil
}

// Read merges a backup's records, and passes visit those of each file that were news.
// It is a problem if the index lists a file that is gone, or has counted more freezes.
func (f *Freezes) Read(backup fs.FS, visit func(records [][]byte) error) error {
	inv := f.takeInventory(backup) // first, since an export writes it last
	err := f.merge(backup, visit)
	f.expect(inv)
	for _, hash := range inv.freezeFiles { // since no count shows a lost thaw
		if _, err := sizeOf(backup, freezesFile(hash), maxPack); errors.Is(err, fs.ErrNotExist) {
			f.Problems = append(f.Problems, err)
		}
	}
	return err
}

func (f *Freezes) expect(inv *inventory) {
	if f.Weight() < inv.freezes {
		f.Problems = append(f.Problems, fmt.Errorf("the backup has lost %d of its %d freezes; export again, or after a restore repeat them",
			inv.freezes-f.Weight(), inv.freezes))
	}
}

func (f *Freezes) merge(backup fs.FS, visit func(records [][]byte) error) error {
	entries, err := fs.ReadDir(backup, ".")
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoBackup, err)
	}
	for _, entry := range entries {
		if !freezesName.MatchString(entry.Name()) {
			continue
		}
		news, err := f.readOne(backup, entry.Name())
		if err != nil {
			f.Problems = append(f.Problems, fmt.Errorf("%w; export again, and then delete that file", err))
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

func (f *Freezes) readOne(backup fs.FS, name string) (news [][]byte, _ error) {
	plain, _, err := f.readFile(backup, name)
	if err != nil {
		return nil, err
	}
	var records recordList
	if codec.Decode(plain, records.fields) != nil {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	for _, r := range records {
		fresh, err := f.Take(r)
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
func (f *Freezes) export(to directory, inv *inventory) error {
	if err := f.merge(os.DirFS(to.path), nil); err != nil {
		return err
	}
	if err := f.addStored(to); err != nil {
		return err
	}
	f.expect(inv)
	inv.freezes = max(inv.freezes, f.Weight())
	inv.freezeFiles = f.sound
	return nil
}

func (f *Freezes) addStored(to directory) error {
	if f.StoredFreezes == nil {
		return nil
	}
	var lacking recordList
	size := 0
	err := f.StoredFreezes(func(record []byte) error {
		if news, err := f.Take(record); !news {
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

func (f *Freezes) flush(to directory, records *recordList) error {
	if len(*records) == 0 {
		return nil
	}
	plain := codec.Append(nil, records.fields)
	*records = nil
	hash := sha256.Sum256(plain)
	f.sound = append(f.sound, hash)
	return f.writeFile(to, freezesFile(hash), plain)
}
