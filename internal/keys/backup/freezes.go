package backup

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/trust/freeze"
)

// A backup has the records of freezes too, or a restore would thaw every key (rule 36).
// Each export adds those that are new, in files that are named by their hashes.

var freezesName = regexp.MustCompile("^freezes-[0-9a-f]{64}$")

const freezesPerFile = 4 << 20 // bytes

// Freezes is the records that have been met so far, in a backup or on a party's disk.
type Freezes struct {
	Operator
	freeze.Table
	Problems []error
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
// It is a problem if that leaves fewer freezes than the index has counted.
func (f *Freezes) Read(backup fs.FS, visit func(records [][]byte) error) error {
	inv := f.takeInventory(backup) // first, since an export writes it last
	err := f.merge(backup, visit)
	f.expect(inv)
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
	return news, nil
}

// Export adds to the backup in dir the records that it lacks, of those that stored visits.
func (f *Freezes) Export(dir string, now time.Time, stored func(visit func(record []byte) error) error) error {
	to, err := openDirectory(dir)
	if err != nil {
		return err
	}
	if err := f.merge(os.DirFS(dir), nil); err != nil {
		return err
	}
	var lacking recordList
	size := 0
	err = stored(func(record []byte) error {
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
	if err := f.flush(to, &lacking); err != nil {
		return err
	}
	return f.count(to, now)
}

// count puts the number of freezes in the index, so that a lost file of them is noticed.
func (f *Freezes) count(to directory, now time.Time) error {
	inv := f.takeInventory(os.DirFS(to.path))
	f.expect(inv)
	if f.Weight() <= inv.freezes || inv.sound == 0 {
		return nil
	}
	inv.freezes = f.Weight()
	listed := slices.DeleteFunc(inv.ordered(), func(x *file) bool { return x.listedBy == 0 })
	return f.replaceIndex(to, inv, f.newIndex(inv, listed, now))
}

func (f *Freezes) flush(to directory, records *recordList) error {
	if len(*records) == 0 {
		return nil
	}
	plain := codec.Append(nil, records.fields)
	*records = nil
	return f.writeFile(to, fmt.Sprintf("freezes-%x", sha256.Sum256(plain)), plain)
}
