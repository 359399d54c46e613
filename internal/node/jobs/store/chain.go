package store

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// chain is one transaction on a sorted map in an SQLite file, whose pages have checksums.
//
// Those pass a page that is sound but stale, and whatever a damaged journal rolls back. So each entry
// has a checksum too, and names the next key: a key is absent only if a sound entry says so.
type chain struct {
	conn     *sqlite3.Conn
	prepared map[string]*sqlite3.Stmt
	failed   error // after which SQLite may have rolled back, and would commit each statement by itself
}

const (
	pageSize = 4096
	// pageChecksum is the bytes of each page that, once reserved, have the library keep a checksum there.
	pageChecksum = 8

	// rewriteRate is roughly how many bytes of a file are written anew in a second.
	rewriteRate = 20 << 20
	// patience leaves a job the rest of its second to be signed, and stored again.
	patience = 300 * time.Millisecond

	// journaled has a rollback journal, which is empty after each commit. Damage to a write-ahead log would drop
	// commits without an error. Deleted entries are wiped, so that neither damage nor salvage can bring one back.
	// Setting the version makes the journal at once, so that it can be shared.
	journaled = `PRAGMA journal_mode = PERSIST; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;
BEGIN IMMEDIATE; PRAGMA user_version = 4; SELECT 1 FROM ages, signers, tick, tock LIMIT 0`
	// unjournaled begins a new file, which its maker syncs. No page gets a checksum until a first commit has written the header.
	unjournaled = `PRAGMA page_size = 4096; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;
CREATE TABLE jobs (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID; CREATE TABLE ages (key BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE signers (key BLOB PRIMARY KEY) WITHOUT ROWID; CREATE TABLE tick AS SELECT CAST('` + firstTick + `' AS BLOB) AS token; CREATE TABLE tock AS SELECT CAST('` + firstTock + `' AS BLOB) AS token;
PRAGMA user_version = 4; BEGIN IMMEDIATE`
	// unchecked only reads, and believes no page, since another program may have written some.
	unchecked = `PRAGMA checksum_verification = OFF; BEGIN`
)

// errUnfit means that a file cannot be used as it is, though all its jobs may be there. It is of an earlier
// release, or sqlite3 has written to it, which spoils the first page's checksum, or is keeping it locked.
var errUnfit = errors.New("the file of jobs must be written anew")

// inChain returns once all that do has read or written is on disk.
func inChain(path string, do func(*chain) error) error {
	begun := false
	err := runChain(path, journaled, func(t *chain) error {
		// Damage to this one byte of the file turns the checksums off.
		if reserved, err := t.conn.FileControl("", sqlite3.FCNTL_RESERVE_BYTES); reserved != pageChecksum {
			return cmp.Or(err, ErrDamaged)
		}
		begun = true
		path := t.conn.Filename("").String()
		shareLike(path+"-journal", path)
		return do(t)
	})
	if errors.Is(err, sqlite3.BUSY) || !begun && errors.Is(err, ErrDamaged) {
		return errUnfit
	}
	return err
}

// readChain adds the head and then each other entry. Success means that it has added all.
func readChain(path string, add adder) error {
	return runChain(path, unchecked, func(t *chain) error {
		next := headKey
		var tokens []byte
		err := t.run("SELECT key, value FROM jobs ORDER BY key", func(row *sqlite3.Stmt) error {
			e, sound := readEntry(row.ColumnBlob(0, nil), row.ColumnBlob(1, nil))
			if !sound || !bytes.Equal(e.key, next) {
				return ErrDamaged
			}
			if next = e.next; bytes.Equal(e.key, tokensKey) {
				tokens = e.body
			}
			return add(e.key, e.body)
		})
		if err == nil && len(next) > 0 {
			return ErrDamaged
		}
		if err == nil && tokens != nil {
			_, err = t.olderOf(tokens)
		}
		return err
	})
}

// A crash's journal may be rolled back into a backup, or a backup copied over a file within a commit. Either
// leaves the pages of one commit, and so the marks, among older ones. So two tables, of a page each, take a new token
// in turns, and the chain has both: the older, and then the newer. One of those pages is always left from the backup.
var tokensKey = []byte(numbers + "tokens")

const firstTick, firstTock = "the first tick", "the first tock"

// olderOf names the table whose turn it is, unless the two disagree with the chain.
func (t *chain) olderOf(tokens []byte) (table string, _ error) {
	err := t.run("SELECT tick.token, tock.token FROM tick, tock", func(row *sqlite3.Stmt) error {
		switch tick, tock := row.ColumnBlob(0, nil), row.ColumnBlob(1, nil); string(tokens) {
		case string(tick) + string(tock):
			table = "tick"
		case string(tock) + string(tick):
			table = "tock"
		}
		return nil
	})
	if err == nil && table == "" {
		err = fmt.Errorf("%w (it has pages of different times, as when a backup meets a later journal)", ErrDamaged)
	}
	return table, err
}

// advance is part of every transaction, even a read. After a kill or a failed sync, the last commit may be
// readable while its journal on disk would still undo it, and only another commit makes it durable.
func (t *chain) advance() error {
	at, err := t.find(tokensKey)
	if err != nil {
		return err
	}
	table, err := t.olderOf(at.body)
	if err != nil {
		return err
	}
	tokens := append(bytes.Clone(at.body[len(at.body)/2:]), rand.Text()[:len(firstTick)]...)
	return cmp.Or(t.run("UPDATE "+table+" SET token = ?", nil, tokens[len(tokens)/2:]), t.set(at, tokensKey, tokens))
}

func needsDirectory(path string, err error) error {
	return fmt.Errorf("a gateway must be able to write %s-journal, and to make and replace files beside it: %w", path, err)
}

func runChain(path, begin string, do func(*chain) error) (err error) {
	defer func() {
		switch is := func(code error) bool { return errors.Is(err, code) }; {
		case recover() != nil: // the library panics if it runs out of memory, which must not end the calls that need no store
			err = errors.New("SQLite could not go on")
		case is(ErrDamaged):
		case is(sqlite3.CORRUPT), is(sqlite3.NOTADB), is(sqlite3.IOERR_DATA), is(sqlite3.ERROR):
			err = fmt.Errorf("%w (%w)", ErrDamaged, err)
		case is(sqlite3.READONLY), is(sqlite3.CANTOPEN):
			err = needsDirectory(path, err)
		}
	}()
	// modeof gives the journal the file's mode and owner.
	escaped := strings.ReplaceAll(url.QueryEscape(path), "+", "%20")
	conn, err := sqlite3.OpenFlags("file:"+escaped+"?vfs="+journalsVFS+"&modeof="+escaped, sqlite3.OPEN_READWRITE|sqlite3.OPEN_URI)
	if err != nil {
		return err
	}
	t := &chain{conn: conn, prepared: map[string]*sqlite3.Stmt{}}
	defer t.close()
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	// It waits for sqlite3 about as long as writing the file anew would take.
	err = conn.BusyTimeout(patience + time.Duration(info.Size())*(time.Second/rewriteRate))
	if err == nil && begin == unjournaled {
		_, err = conn.FileControl("", sqlite3.FCNTL_RESERVE_BYTES, pageChecksum)
	}
	if err := cmp.Or(err, conn.Exec(begin)); err != nil {
		return err
	}
	if err := do(t); err != nil {
		return err
	}
	return conn.Exec("COMMIT")
}

// close rolls back what was not committed. If that fails, the next transaction does it.
func (t *chain) close() {
	for _, statement := range t.prepared {
		_ = statement.Close()
	}
	_ = t.conn.Close()
}

// run gives each row of a statement to each, which must not change the file.
func (t *chain) run(sql string, each func(*sqlite3.Stmt) error, values ...[]byte) (err error) {
	if t.failed != nil {
		return t.failed
	}
	defer func() { t.failed = err }()
	statement := t.prepared[sql]
	if statement == nil {
		if statement, _, err = t.conn.Prepare(sql); err != nil {
			return err
		}
		t.prepared[sql] = statement
	}
	for i, value := range values {
		err = cmp.Or(err, statement.BindBlob(i+1, value))
	}
	for err == nil && statement.Step() {
		err = each(statement)
	}
	return cmp.Or(err, statement.Reset())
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
	e, err := t.floor("SELECT key, value FROM jobs WHERE key <= ? ORDER BY key DESC LIMIT 1", key)
	covers := bytes.Compare(e.key, key) <= 0 && (len(e.next) == 0 || bytes.Compare(key, e.next) < 0)
	if err == nil && !covers {
		return entry{}, ErrDamaged
	}
	return e, err
}

func (t *chain) floor(sql string, key []byte) (e entry, _ error) {
	sound := false
	err := t.run(sql, func(row *sqlite3.Stmt) error {
		e, sound = readEntry(row.ColumnBlob(0, nil), row.ColumnBlob(1, nil))
		return nil
	}, key)
	if err != nil || !sound {
		return entry{}, cmp.Or(err, ErrDamaged)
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

func (t *chain) remove(e entry) error {
	previous, err := t.floor("SELECT key, value FROM jobs WHERE key < ? ORDER BY key DESC LIMIT 1", e.key)
	if err != nil || !bytes.Equal(previous.next, e.key) {
		return cmp.Or(err, ErrDamaged)
	}
	previous.next = e.next
	return cmp.Or(t.put(previous), t.run("DELETE FROM jobs WHERE key = ?", nil, e.key))
}

func (t *chain) put(e entry) error {
	return t.run("REPLACE INTO jobs VALUES (?, ?)", nil, e.key, e.value())
}
