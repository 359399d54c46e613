// Package results keeps signatures on disk so that a retry gets the same one
// (rule 14). A result that is missing or damaged is simply absent.
//
// A stamp's results go to logs of small sealed pages, called parts. While the
// stamp is open, its Table maps each name to its place. When a part is
// finished it gets an index on disk, which serves it after the table has
// closed or the process has restarted. Keys and messages go to files beside
// the log. Nothing is ever rewritten: room is made by deleting files (room.go).
//
// All methods are steps. Four kinds of job do the I/O: the writer (write.go),
// the indexer and the sweeper (upkeep.go), one of each at a time, and reads
// (get.go).
package results

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/prefetch"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Fingerprint stands for a request's statement. It is too short to be an unkeyed hash.
type Fingerprint [12]byte

// Record is a result and the name that it is kept under. The signature and the
// request's fingerprint are kept longest. The rest are its details, which go first.
type Record struct {
	Name    Name
	Request Fingerprint
	// Result comes back with a MessageHash only if it has its message.
	Result wire.Result
	// Undo is the caller's own, of up to MaxUndo bytes.
	Undo []byte

	// Get sets these. A Bare result is only a signature.
	Bare, UndoLost bool
}

// MaxUndo bounds Record.Undo.
const MaxUndo = 128

// Answers reports whether the record is of this request, whose statement has the given fingerprint.
func (r *Record) Answers(request Fingerprint, s *wire.Subject, messageHash ident.Digest) bool {
	if r.Request == (Fingerprint{}) { // from a log of version 1
		return r.Result.Key == s.Key && r.Result.Path == s.Path && r.Result.MessageHash == messageHash
	}
	return r.Request == request
}

// part is one log, and the files beside it.
type part struct {
	partID
	size    [kinds]int64 // the index's is zero while there is no usable one
	dropped [kinds]bool
	good    int64         // of the log: what follows is from a failed write
	expires time.Duration // by the store's age
	pinned  bool          // its stamp is open

	// What the writer learned, kept until the index is written.
	first   uint32 // ordinal of the first record
	marks   []mark
	entries []entry

	table    *Table // set while the part is being written
	begun    time.Duration
	dirty    bool     // not synced, and listed in Store.dirty
	indexing bool     // queued for the indexer, or with it
	jobs     int      // that may create its files, and so must end before they are removed
	waiting  []*probe // for the index
}

func (p *part) evicted() bool { return p.dropped[logKind] }

// mark says that the page at offset starts with this record of the table.
type mark struct{ ordinal, offset uint32 }

// Store is a party's results.
type Store struct {
	host      host.Host
	disk      host.Disk
	box       *seal.Box
	retention time.Duration
	ageAtZero time.Duration // of the host's clock

	tables  map[ident.PanelID]*Table // open, or closed with records still to write
	byStamp map[ident.PanelID][]*part
	parts   []*part // oldest first
	next    uint64
	probes  int // reads in progress

	room
	writer
	upkeep
}

// Open lists the stored files and reads none. Indexes that a crash left
// unwritten are rebuilt in the background, or at once when a Get needs them.
func Open(h host.Host, d host.Disk, box *seal.Box, quotaBytes int64, retention time.Duration) *Store {
	s := &Store{
		host: h, disk: d, box: box, retention: min(retention, MaxRetention), room: room{quota: quotaBytes, limit: quotaBytes},
		tables: map[ident.PanelID]*Table{}, byStamp: map[ident.PanelID][]*part{},
	}
	files, err := d.List(Dir)
	if err != nil {
		h.Log().Error("cannot list stored results; serving none from before this start", "error", err)
	}
	var p *part
	for _, f := range files {
		if n, ok := parseNote(f.Name); ok {
			s.adopt(n)
		} else if id, k, ok := parsePartID(f.Name); ok {
			// By name, a part's files come together.
			if p == nil || p.partID != id {
				p = s.addPart(id)
				p.expires = time.Duration(id.number)*time.Millisecond + s.grain() + s.retention
			}
			s.resize(p, k, min(f.Size, maxLogBytes))
		}
	}
	s.ageAtZero = time.Duration(s.next)*time.Millisecond - h.Now()
	for _, p := range slices.Clone(s.parts) {
		if p.good = p.size[logKind]; p.good == 0 {
			s.remove(p)
		}
		s.wantIndex(p)
	}
	s.tick()
	return s
}

func (s *Store) addPart(id partID) *part {
	p := &part{partID: id}
	s.parts = append(s.parts, p)
	s.byStamp[id.stamp] = append(s.byStamp[id.stamp], p)
	s.next = max(s.next, id.number+1)
	return p
}

// Table is the results of one open stamp.
type Table struct {
	store  *Store
	stamp  ident.PanelID
	closed bool

	names names
	count uint32 // records ever put, and so the next one's ordinal

	unwritten []batch // the first of these may be with the writer
	queued    bool    // listed in writer.queue
	live      *part
	parts     []*part // its own, by first ordinal
}

// batch is the records of one Put.
type batch struct {
	first   uint32
	records []Record
	bytes   int64 // of their messages
}

// Begin returns an empty table for a stamp, closing any that it had.
func (s *Store) Begin(stamp ident.PanelID) *Table {
	if old := s.tables[stamp]; old != nil {
		old.Close()
	}
	t := &Table{store: s, stamp: stamp}
	s.tables[stamp] = t
	return t
}

// Put adds records, and keeps recs. One whose name the table has replaces the
// earlier. They can be read at once. If the disk is far behind, their messages are
// dropped. So are they themselves, well after Full has said so; Has still knows them.
func (t *Table) Put(recs []Record) {
	if t.closed || len(recs) == 0 {
		return
	}
	b := batch{first: t.count, records: recs}
	for i := range recs {
		t.names.insert(recs[i].Name.key(), t.count)
		t.count++
	}
	t.store.enqueue(t, b)
}

// Has reports, from memory, whether name was put. It is wrong only for a name
// that was not, with probability Len/2^64.
func (t *Table) Has(name Name) bool {
	_, ok := t.names.find(name.key())
	return ok && !t.closed
}

// Expect adds what Has and Put will read for a name.
func (t *Table) Expect(soon *prefetch.List, name Name) { t.names.expect(soon, name.key()) }

// Len is the number of records put.
func (t *Table) Len() int { return int(t.count) }

// Memory is the size of the table's index, in bytes.
func (t *Table) Memory() int64 { return t.names.bytes }

// Close frees the table's memory, as soon as its records are written. Get still
// serves its results, until they expire or their room is needed.
func (t *Table) Close() {
	t.closed = true
	t.retire()
}

// retire lets go of a closed table once its records are written.
func (t *Table) retire() {
	if !t.closed || len(t.unwritten) > 0 {
		return
	}
	for _, p := range t.parts {
		p.pinned = false
		t.store.pinned -= p.size[logKind] + p.size[indexKind]
	}
	t.names, t.parts = names{}, nil
	t.store.finish(t.live)
	if t.store.tables[t.stamp] == t {
		delete(t.store.tables, t.stamp)
	}
}
