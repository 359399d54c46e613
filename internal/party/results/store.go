// Package results keeps signatures on disk so that a retry gets the same one
// (rule 14). A result that could not be read is never called absent.
//
// A stamp's results go to logs of small sealed pages, called parts. While the
// stamp is open, its Table maps each name to its place. When a part is
// finished it gets an index on disk, which serves it after the table has
// closed or the process has restarted. Keys and messages go to files beside
// the log. Nothing is ever rewritten: room is made by deleting files (room.go).
//
// All methods are steps. Four kinds of job do the I/O: writers (write.go),
// the indexer and the sweeper (upkeep.go), one of each at a time, and reads
// (get.go).
package results

import (
	"encoding/binary"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results/recent"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Name is a keyed fingerprint of a request's name, computed by the caller.
type Name [16]byte

// key shortens the name to 64 bits and is never zero. Two of a table's n names
// share a key with probability n/2^64 for each new name.
func (n Name) key() uint64 {
	const odd = 0x9e3779b97f4a7c15
	k := binary.LittleEndian.Uint64(n[:8]) * odd
	return max((k^k>>32^binary.LittleEndian.Uint64(n[8:]))*odd, 1)
}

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
	Unsynced       bool // it has yet to reach the disk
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
	failed  bool          // a write to it did, so its files may be shorter than their sizes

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
	openedAt  time.Duration // its age then

	tables   map[ident.PanelID]*Table // open, or closed with records still to write
	byStamp  map[ident.PanelID][]*part
	parts    []*part // oldest first
	next     uint64
	unlisted bool // the files of earlier runs are unknown

	ring recent.Ring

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
		s.unlisted = true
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
	s.openedAt = time.Duration(s.next) * time.Millisecond
	s.ageAtZero = s.openedAt - h.Now()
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
