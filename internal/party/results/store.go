// Package results keeps signatures on disk so that a retry gets the same one
// (rule 14). A result that could not be read is never called absent.
//
// A stamp's results go to logs of small sealed pages, called parts. While the
// stamp is open, its Table maps each name to its place. When a part is
// finished it gets an index on disk, which serves it after the table has
// closed or the process has restarted. Keys and messages go to files beside
// the log. Nothing is ever rewritten: room is made by deleting files (room.go).
//
// Signatures that came from other parties go to parts of their own (copies.go), and
// the store can tell those parties what it has (listing.go).
//
// All methods are steps. Five kinds of job do the I/O: writers (write.go),
// the indexer (upkeep.go) and the sweeper (sweep.go), one of each at a time,
// counters (counts.go), and reads (get.go, listing.go).
package results

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/party/results/recent"
)

// Record is a result and the name that it is kept under.
type Record = page.Record

// Name is a keyed fingerprint of a request's name.
type Name = page.Name

// Fingerprint stands for a request's statement.
type Fingerprint = page.Fingerprint

// MaxUndo bounds Record.Undo.
const MaxUndo = page.MaxUndo

// part is one log, and the files beside it.
type part struct {
	partID
	size    [kinds]int64 // the index's is zero while there is no usable one
	dropped [kinds]bool
	good    int64         // of the log: what follows is from a failed write
	expires time.Duration // by the store's age
	pinned  bool          // its stamp is open
	failed  bool          // its files may not hold what was written, so nothing is added to them

	tally     tally
	uncounted bool // its tally is not known
	suspected bool // it has been read again, or will be, to see what is left of it

	// What the writer learned, kept until the index is written.
	first   uint32 // ordinal of the first record
	marks   []mark
	entries []index.Entry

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

	tables map[ident.PanelID]*Table // open, or closed with records still to write
	parts  []*part                  // its own, oldest first
	next   uint64

	lateTables int // that are open
	keys       keys

	ring    recent.Ring
	readers int        // jobs under way
	unread  [][]*probe // that wait for one

	copies
	counts
	health
	listing
	room
	writer
	upkeep
}

// Open lists the stored files and reads none before it returns. Indexes that a crash left
// unwritten are rebuilt in the background, or at once when a Get needs them.
// If the disk fails, Err says so until it works again.
func Open(h host.Host, d host.Disk, box *seal.Box, k Keys, quotaBytes int64, retention time.Duration) *Store {
	s := &Store{
		host: h, disk: d, box: box, retention: min(retention, MaxRetention), room: room{quota: quotaBytes, limit: quotaBytes},
		tables: map[ident.PanelID]*Table{},
	}
	s.keys = newKeys(k)
	s.holdings = map[ident.PanelID]*holding{}
	s.backlog.limit = MaxBacklog
	s.load(d.List(Dir))
	return s
}

// load takes in the files of earlier runs. Nothing is written before that, for they give the store its age.
func (s *Store) load(files []host.File, err error) {
	if err != nil {
		if s.unlisted == nil {
			s.host.Log().Error("cannot list stored results; signing nothing until it can", "error", err)
		}
		s.unlisted = err
		s.host.After(failurePause, func() {
			s.host.Work(host.IO, func() { files, err = s.disk.List(Dir) }, func() { s.load(files, err) })
		})
		return
	}
	s.unlisted = nil
	var p *part
	for _, f := range files {
		if n, ok := parseNote(f.Name); ok {
			s.adopt(n)
		} else if id, k, ok := parsePartID(f.Name); ok {
			// By name, a part's files come together.
			if p == nil || p.partID != id {
				p = s.addPart(id)
				if id.source == 0 {
					p.expires = time.Duration(id.number)*time.Millisecond + s.grain() + s.retention
				}
			}
			// An index is written whole, and after its log is synced. By name, it comes first.
			if f.Size == 0 && (k == indexKind || k == logKind && id.version == version && p.size[indexKind] > 0) {
				s.gone = id.path(k)
			}
			s.resize(p, k, min(f.Size, maxLogBytes))
		}
	}
	s.openedAt = time.Duration(s.next) * time.Millisecond
	s.ageAtZero = s.openedAt - s.host.Now()
	for _, p := range s.allParts() {
		p.good = p.size[logKind]
		if p.good == 0 {
			s.remove(p)
			continue
		}
		s.wantIndex(p)
		s.wantCount(p)
	}
	s.startCounts()
	s.tick()
	s.probe()
	s.startWrite()
}

func (s *Store) addPart(id partID) *part {
	p := &part{partID: id}
	s.next = max(s.next, id.number+1)
	h := s.hold(id.stamp)
	if id.source != 0 {
		s.addCopies(h, p)
		return p
	}
	s.parts = append(s.parts, p)
	h.own = append(h.own, p)
	return p
}

// allParts is a new list of the store's own parts, and then those of copies.
func (s *Store) allParts() []*part {
	all := slices.Clone(s.parts)
	for i := range s.sources {
		all = append(all, s.sources[i].parts...)
	}
	return all
}

func (s *Store) empty() bool { return len(s.holdings) == 0 }
