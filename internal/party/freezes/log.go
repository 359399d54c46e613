package freezes

import (
	"crypto/sha256"
	"errors"
	"path"
	"sort"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
)

const (
	// Dir holds the log.
	Dir     = "policies"
	logName = Dir + "/freezes.log"
	// pageBytes is about the most that one fetch gives.
	pageBytes = 256 << 10
	postBytes = 32 << 10 // between two posts
)

// log is a file with one record to a sealed page. A job works on a copy of it.
type log struct {
	disk host.Disk
	file pages.File
	size int64 // up to the end of the last sound page
	end
	posts []post // by offset
	gaps  int    // of damage or failed writes, between records
	// unsynced means that the records were only read. The process that wrote them may have died before its sync.
	unsynced bool
}

// post has the hash of the place before a record, so that a reader need not hash the log from its start.
type post struct {
	offset int64
	before ident.Digest
}

// end says how far a log goes.
type end struct {
	head    ident.Edition // the place of the last record
	records int           // that are sound
}

// placeOf hashes a record and all before it. After a restore or a rollback, the same record may have the same offset behind others.
func placeOf(before ident.Digest, offset int64, record []byte) ident.Edition {
	own := sha256.Sum256(record)
	return ident.Edition{Version: uint64(offset) + 1, Digest: sha256.Sum256(append(before[:], own[:]...))}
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
	if offset != l.size {
		l.gaps++
	}
	// A gap may hold pages of a failed write, which readers will meet.
	if len(l.posts) == 0 || offset != l.size || offset-l.posts[len(l.posts)-1].offset >= postBytes {
		l.posts = append(l.posts, post{offset, l.head.Digest})
	}
	l.head = placeOf(l.head.Digest, offset, record)
	l.records++
	l.size = offset + int64(len(record)+pages.Overhead)
}

func (l *log) load(visit func(*freeze.Change)) (damaged int64, _ error) {
	return l.loadEach(func(ch *freeze.Change, _ []byte) { visit(ch) })
}

func (l *log) loadEach(visit func(_ *freeze.Change, encoded []byte)) (damaged int64, _ error) {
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
		l.unsynced = true
		visit(&r.Change, encoded)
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
	l.unsynced = false
	return l.disk.Append(logName, data, true)
}

var (
	errPageFull = errors.New("the page is full")
	errNoPlace  = errors.New("the log has no such place")
)

// scan visits each sound record, with its place, from the last post that is not beyond an offset.
func (l *log) scan(offset int64, visit func(ident.Edition, []byte) error) error {
	next := sort.Search(len(l.posts), func(i int) bool { return l.posts[i].offset > offset })
	var from post
	if next > 0 {
		from = l.posts[next-1]
	}
	before := from.before
	_, err := new(pages.Reader).Scan(l.disk, l.file, l.size, from.offset, func(offset int64, record []byte) error {
		for ; next < len(l.posts) && l.posts[next].offset <= offset; next++ {
			before = l.posts[next].before
		}
		place := placeOf(before, offset, record)
		before = place.Digest
		return visit(place, record)
	})
	return err
}

// read gives the records after a place, or the first ones if this log has no such place.
func (l *log) read(after ident.Edition) (page wire.FreezeReply, _ error) {
	found := after == ident.Edition{}
	bytes := 0
	err := l.scan(int64(after.Version)-1, func(place ident.Edition, record []byte) error {
		switch {
		case !found && place.Version > after.Version:
			return errNoPlace
		case !found:
			found = place == after
		case bytes >= pageBytes || len(page.Records) == wire.MaxFreezeRecords:
			return errPageFull
		default:
			bytes += len(record)
			page.Records = append(page.Records, append([]byte(nil), record...))
			page.Last = place
		}
		return nil
	})
	switch {
	case errors.Is(err, errPageFull):
		page.More = true
		return page, nil
	case errors.Is(err, errNoPlace), err == nil && !found:
		return l.read(ident.Edition{})
	}
	page.Last = l.head
	return page, err
}
