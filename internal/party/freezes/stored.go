package freezes

import (
	"errors"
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
	f, err := os.Open(filepath.Join(dataDir, logName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	_, err = new(pages.Reader).Scan(openFile{f}, newLog(nil, box).file, info.Size(), 0, func(_ int64, record []byte) error { return visit(record) })
	return err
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
