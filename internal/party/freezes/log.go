package freezes

import (
	"crypto/sha256"
	"errors"
	"path"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
)

const (
	logName = "policies/freezes.log"
	// pageBytes is about the most that one fetch gives.
	pageBytes = 256 << 10
)

// log is a file with one record to a sealed page. A job works on a copy of it.
type log struct {
	disk host.Disk
	file pages.File
	size int64 // up to the end of the last sound page
	end
}

// end says how far a log goes.
type end struct {
	head    ident.Edition // the place of the last record
	records int           // that are sound
}

// placeOf has the record's hash, so that no place is mistaken for one in another log, as after a rollback.
func placeOf(offset int64, record []byte) ident.Edition {
	return ident.Edition{Version: uint64(offset) + 1, Digest: sha256.Sum256(record)}
}

func newLog(d host.Disk, box *seal.Box) log {
	return log{disk: d, file: pages.File{Box: box, Kind: "freeze record", Name: logName}}
}

// fileSize includes what a crash or a failed write has left after the last page.
func (l *log) fileSize() (int64, error) {
	files, err := l.disk.List(path.Dir(logName))
	for _, f := range files {
		if f.Name == path.Base(logName) {
			return f.Size, err
		}
	}
	return 0, err
}

func (l *log) advance(offset int64, record []byte) {
	l.head = placeOf(offset, record)
	l.records++
	l.size = offset + int64(len(record)+pages.Overhead)
}

func (l *log) load(visit func(*freeze.Change)) (damaged int64, _ error) {
	size, err := l.fileSize()
	if err != nil {
		return 0, err
	}
	return new(pages.Reader).Scan(l.disk, l.file, size, 0, func(offset int64, encoded []byte) error {
		var r freeze.Record
		if err := codec.Decode(encoded, r.Fields); err != nil {
			return err
		}
		l.advance(offset, encoded)
		visit(&r.Change)
		return nil
	})
}

// append syncs records. After an error, its copy of the log must be dropped.
func (l *log) append(records [][]byte) error {
	size, err := l.fileSize()
	if err != nil {
		return err
	}
	var data []byte
	for _, r := range records {
		offset := size + int64(len(data))
		data = l.file.Append(data, offset, r)
		l.advance(offset, r)
	}
	return l.disk.Append(logName, data, true)
}

var errPageFull = errors.New("the page is full")

// read gives the records after a place, or the first ones if this log has no such place.
func (l *log) read(after ident.Edition) (page wire.FreezeReply, _ error) {
	var reader pages.Reader
	var from int64
	offset := int64(after.Version) - 1
	if last, err := reader.Read(l.disk, l.file, l.size, offset, 0); err == nil && placeOf(offset, last) == after {
		from = offset + int64(len(last)+pages.Overhead)
	}
	var lastAt int64
	bytes := 0
	_, err := reader.Scan(l.disk, l.file, l.size, from, func(offset int64, record []byte) error {
		if bytes >= pageBytes || len(page.Records) == wire.MaxFreezeRecords {
			return errPageFull
		}
		bytes += len(record)
		page.Records = append(page.Records, append([]byte(nil), record...))
		lastAt = offset
		return nil
	})
	page.More = errors.Is(err, errPageFull)
	if page.More {
		page.Last = placeOf(lastAt, page.Records[len(page.Records)-1])
		return page, nil
	}
	page.Last = l.head
	return page, err
}
