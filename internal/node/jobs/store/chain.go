package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"keelway.example/oncesig/internal/base/codec"
)

// chain is one transaction on a sorted map in an SQLite file, whose pages have checksums.
//
// Those pass a page that is sound but stale, and whatever a damaged journal rolls back. So each entry
// has a checksum too, and names the next key: a key is absent only if a sound entry says so.
type chain struct {
	conn                   *sqlite3.Conn
	floor, replace, delete *sqlite3.Stmt
}

const (
	pageSize = 4096
	// pageChecksum is the bytes of each page that, once reserved, have the library keep a checksum there.
	pageChecksum = 8

	// journaled has a rollback journal, which is empty after each commit. Damage to a write-ahead log would drop
	// commits without an error. Deleted entries are wiped, so that neither damage nor salvage can bring one back.
	//
	// Setting the version makes every transaction write. After a kill or a failed sync, the last commit may be
	// readable while its journal on disk would still undo it, and only writing that again makes it durable.
	journaled = `PRAGMA journal_mode = PERSIST; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;
BEGIN IMMEDIATE; PRAGMA user_version = 2`
	// unjournaled begins a new file, which its maker syncs. No page gets a checksum until a first commit has written the header.
	unjournaled = `PRAGMA page_size = 4096; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;
CREATE TABLE jobs (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID; PRAGMA user_version = 2; BEGIN IMMEDIATE`
)

// inChain returns once all that do has read or written is on disk.
func inChain[T any](path string, do func(*chain) (T, error)) (result T, _ error) {
	err := runChain(path, journaled, func(t *chain) (err error) {
		result, err = do(t)
		return err
	})
	switch {
	case errors.Is(err, sqlite3.CORRUPT), errors.Is(err, sqlite3.NOTADB), errors.Is(err, sqlite3.IOERR_DATA):
		err = fmt.Errorf("%w (%w)", ErrDamaged, err)
	case errors.Is(err, sqlite3.READONLY), errors.Is(err, sqlite3.CANTOPEN):
		err = needsDirectory(path, err)
	}
	return result, err
}

func needsDirectory(path string, err error) error {
	return fmt.Errorf("a gateway must be able to write %s-journal, and to make and replace files beside it: %w", path, err)
}

func runChain(path, begin string, do func(*chain) error) (err error) {
	// The library panics if it runs out of memory, which must not end the calls that need no store.
	defer func() {
		if recover() != nil {
			err = errors.New("SQLite could not go on")
		}
	}()
	// modeof gives the journal the file's mode and owner.
	escaped := strings.ReplaceAll(url.QueryEscape(path), "+", "%20")
	conn, err := sqlite3.OpenFlags("file:"+escaped+"?modeof="+escaped, sqlite3.OPEN_READWRITE|sqlite3.OPEN_URI)
	if err != nil {
		return err
	}
	t := &chain{conn: conn}
	defer t.close()
	if err := t.begin(begin); err != nil {
		return err
	}
	if err := do(t); err != nil {
		return err
	}
	return conn.Exec("COMMIT")
}

func (t *chain) begin(statements string) (err error) {
	if statements == unjournaled {
		_, err = t.conn.FileControl("", sqlite3.FCNTL_RESERVE_BYTES, pageChecksum)
	}
	if err := cmp.Or(err, t.conn.Exec(statements)); err != nil {
		return err
	}
	// Damage to this one byte of the file turns the checksums off.
	if reserved, err := t.conn.FileControl("", sqlite3.FCNTL_RESERVE_BYTES); reserved != pageChecksum {
		return cmp.Or(err, ErrDamaged)
	}
	path := t.conn.Filename("").String()
	shareLike(path+"-journal", path)
	var errs [3]error
	t.floor, _, errs[0] = t.conn.Prepare("SELECT key, value FROM jobs WHERE key <= ? ORDER BY key DESC LIMIT 1")
	t.replace, _, errs[1] = t.conn.Prepare("REPLACE INTO jobs VALUES (?, ?)")
	t.delete, _, errs[2] = t.conn.Prepare("DELETE FROM jobs WHERE key = ?")
	return cmp.Or(errs[:]...)
}

// close rolls back what was not committed. If that fails, the next transaction does it.
func (t *chain) close() {
	_ = errors.Join(t.floor.Close(), t.replace.Close(), t.delete.Close(), t.conn.Close())
}

// entry has no next key if it is the last.
type entry struct{ key, next, body []byte }

// An entry's value is entryMark, the sizes of its key, next key and body, those last two, and a checksum.
// SQLite keeps it straight after the key, so salvage can find both without any page's help.
const (
	entryMark   = "\xffjob"
	entryHeader = len(entryMark) + 3*2
)

func checksum(key, value []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value))
}

func (e *entry) value() []byte {
	value := append(make([]byte, 0, entryHeader+len(e.next)+len(e.body)+crc32.Size), entryMark...)
	for _, part := range [][]byte{e.key, e.next, e.body} {
		value = binary.BigEndian.AppendUint16(value, uint16(len(part)))
	}
	value = append(append(value, e.next...), e.body...)
	return append(value, checksum(e.key, value)...)
}

// readEntry reads the entry whose key ends before, and whose value begins value.
func readEntry(before, value []byte) (_ entry, sound bool) {
	if len(value) < entryHeader {
		return entry{}, false
	}
	size := func(part int) int { return int(binary.BigEndian.Uint16(value[len(entryMark)+2*part:])) }
	body := entryHeader + size(1)
	end := body + size(2)
	if size(0) > len(before) || end > len(value) {
		return entry{}, false
	}
	e := entry{before[len(before)-size(0):], value[entryHeader:body], value[body:end]}
	return e, bytes.HasPrefix(value[end:], checksum(e.key, value[:end]))
}

// find returns a key's entry, or else the one before it, which shows that it has none.
func (t *chain) find(key []byte) (entry, error) {
	var e entry
	sound := false
	err := t.floor.BindBlob(1, key)
	if err == nil && t.floor.Step() {
		e, sound = readEntry(t.floor.ColumnBlob(0, nil), t.floor.ColumnBlob(1, nil))
	}
	if err := cmp.Or(err, t.floor.Reset()); err != nil {
		return entry{}, err
	}
	covers := bytes.Compare(e.key, key) <= 0 && (len(e.next) == 0 || bytes.Compare(key, e.next) < 0)
	if !sound || !covers {
		return entry{}, ErrDamaged
	}
	return e, nil
}

// set gives a key a body. at is what find has just returned for it.
func (t *chain) set(at entry, key, body []byte) error {
	if !bytes.Equal(at.key, key) {
		if err := t.put(entry{at.key, key, at.body}); err != nil {
			return err
		}
	}
	return t.put(entry{key, at.next, body})
}

func (t *chain) remove(previous *entry, e entry) error {
	previous.next = e.next
	if err := t.put(*previous); err != nil {
		return err
	}
	return execute(t.delete, e.key)
}

func (t *chain) put(e entry) error { return execute(t.replace, e.key, e.value()) }

func execute(statement *sqlite3.Stmt, values ...[]byte) error {
	for i, value := range values {
		if err := statement.BindBlob(i+1, value); err != nil {
			return err
		}
	}
	return statement.Exec()
}

func (t *chain) head() (h head, _ error) {
	e, err := t.find(headKey)
	if err == nil && codec.Decode(e.body, h.fields) != nil {
		err = ErrDamaged
	}
	return h, err
}

func (t *chain) setHead(h head) error {
	e, err := t.find(headKey)
	if err != nil {
		return err
	}
	return t.set(e, headKey, codec.Append(nil, h.fields))
}
