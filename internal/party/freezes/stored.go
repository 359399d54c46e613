package freezes

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

// These are for an operator's commands, and no running party calls them.

// Stored visits each sound record in a data directory, which is valid only until the next. The party may be running.
func Stored(dataDir string, box *seal.Box, visit func(record []byte) error) error {
	_, err := scanStored(dataDir, box, func(_ int64, record []byte) error { return visit(record) })
	return err
}

// Intact fails if [Stored] may miss a record that the party once had. A torn write looks like
// damage, so only the cursors, which the party saves once it has caught up, can excuse any.
func Intact(dataDir string, box *seal.Box) error {
	sealed, err := os.ReadFile(filepath.Join(dataDir, cursorsName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	saved, l := openCursors(box, sealed), newLog(nil, box)
	gap := false
	size, err := scanStored(dataDir, box, func(offset int64, record []byte) error {
		gap = gap || offset != l.size
		l.advance(offset, record)
		if l.end == saved.compacted {
			saved.end, saved.fileSize = l.end, l.size
		}
		gap = gap && l.end != saved.end
		return nil
	})
	if err == nil && (gap || size != l.size && (l.end != saved.end || size != saved.fileSize) || l.records < saved.records) {
		return fmt.Errorf("%s is damaged or cut short, so freezes may be missing; run the party with its peers until it is ready, "+
			"or else use another party's copy too, or repeat the freezes", filepath.Join(dataDir, logName))
	}
	return err
}

func scanStored(dataDir string, box *seal.Box, visit func(offset int64, record []byte) error) (size int64, _ error) {
	f, err := os.Open(filepath.Join(dataDir, logName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	_, err = new(pages.Reader).Scan(openFile{f}, newLog(nil, box).file, info.Size(), 0, visit)
	return info.Size(), err
}

type openFile struct{ file *os.File }

func (f openFile) ReadAt(_ string, b []byte, offset int64) error {
	_, err := f.file.ReadAt(b, offset)
	return err
}

// Add syncs valid records to the disk of a stopped party.
func Add(d host.Disk, box *seal.Box, records [][]byte) error {
	l := newLog(d, box)
	return l.append(records)
}
