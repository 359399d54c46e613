// Package results keeps signatures on disk so that a retry gets the same one
// (rule 14). A result that could not be read is never called absent.
//
// The results of all stamps go to one file of small sealed pages, by way of the party's
// log (package wal). Keys and messages go to files beside it. Those files are a part, and
// the pages of one stamp in a part are a section. While a stamp is open, its Table maps each
// name to its page. When a part is finished it gets an index on disk, which serves it after the
// table has closed or the process has restarted. A signature stays until it expires, and a store
// that is short of room refuses work (room.go), that of its largest clients first (clients.go).
// The sections of old parts are not kept in memory (shelves.go).
//
// Signatures that came from other parties go to parts of their own (copies.go, vouching.go), and
// the store can tell those parties what it has (listing.go).
//
// All methods are steps. Seven kinds of job do the I/O: the log's commits (write.go,
// paging.go), the indexer (upkeep.go), the sweeper (sweep.go), the scrubber (scrub.go)
// and the shelver, one of each at a time, counters (counts.go), and reads (get.go, listing.go, recall.go).
//
// The files, in a party's data directory:
//
//   - results/*.v3.log (version 3): half a minute of signatures of all stamps, in pages of one stamp
//     and up to 25, each with the handle by which other parties find it. If lost or damaged: copied
//     from the peers.
//   - results/*.v3-0-N.log (version 3): what is left of one of those, after a release up to 0.8.0
//     took some clients' signatures out N times. With -MS after that, it also has what is left of those begun up
//     to so many milliseconds earlier. If lost or damaged: the same.
//   - results/*.v3-P-AGE.log (version 3): one stamp's copies from party P, which were AGE milliseconds
//     old, in hex, with -N after that as above. If lost or damaged: the same.
//   - results/vouched (version 1): how many copies of each stamp the peers have vouched for. If lost or
//     damaged: they vouch again.
//   - results/*.msg, *.busy.msg, *.big (their logs' version): their keys and messages; those of busy
//     clients; messages over 2 KiB. If lost or damaged: a peer serves the lookup.
//   - results/*.idx, *.stamps.idx (version 1): an index of one log; a catalogue of which logs have
//     each closed stamp. If lost or damaged: rebuilt from the logs.
//   - results/probe (no version): one byte, for a moment, to see whether the directory takes writes.
//     If lost or damaged: nothing.
//   - results/*.age (no version): in its name, how long the party has run, and what went early. If
//     lost or damaged: results last longer.
//
// Results take three to nine inodes and about 1 KB of memory for each half minute or 192 MiB, however
// many coordinators there are.
package results

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/index"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/party/results/recent"
	"keelway.example/oncesig/internal/party/wal"
)

// Record is a result and the name that it is kept under.
type Record = page.Record

// Name is a keyed fingerprint of a request's name.
type Name = page.Name

// Fingerprint stands for a request's statement.
type Fingerprint = page.Fingerprint

// MaxUndo bounds Record.Undo.
const MaxUndo = page.MaxUndo

// part is one file of signatures, and the files beside it.
type part struct {
	partID
	sections []*section
	shelved  *shelved      // if so, it has none in memory
	size     [kinds]int64  // the index's is zero while there is no usable one
	buckets  int64         // the bytes at the start of the index that are its hash table
	good     int64         // of the signatures' file, even once that is dropped
	expires  time.Duration // by the store's age
	pins     int           // its stamps that are open
	census   census

	dropped   [kinds]bool
	vouched   bool // it has copies, which stay until they expire
	failed    bool // its files may not hold what was written, so nothing is added to them
	uncounted bool // its tallies are not known
	relisted  bool // its stamps were listed as one, and are to be announced if they come back to memory
	suspected bool // it is about to be read again, to see what is left of it
	flawed    bool // its index leaves some of its log out
	ruined    bool // its log has no sound page
	misreads  int8 // in a row, of its log
	dirty     bool // its details are not synced, and it is listed in Store.dirty

	entries []index.Entry // what the writer learned, kept until the index is written

	draft    *draft // set while the part is being written
	begun    time.Duration
	writes   int16    // under way
	jobs     int16    // that may create its files, and so must end before they are removed
	full     bool     // no more writes begin
	indexing bool     // queued for the indexer, or with it
	waiting  []*probe // for the index
}

func (p *part) evicted() bool { return p.dropped[logKind] }

func compareParts(a, b *part) int { return cmp.Compare(a.number, b.number) }

func (p *part) finished() bool { return p.draft == nil }

// section is one stamp's pages in one part.
type section struct {
	part    *part
	holding *holding
	tally   tally
	list    page.Extent // of their offsets, in the index
	pages   *pageList   // nil once the index has that
	first   uint32      // ordinal of the first record
	last    bool        // of a shelved part
}

// pageList is where a section's pages are.
type pageList struct {
	offsets  []uint32
	ordinals []uint32 // of each page's first record, if this run wrote them
}

// Store is a party's results.
type Store struct {
	host      host.Host
	disk      host.Disk
	logs      pages.Source // the disk, for files that may have been cut short
	box       *seal.Box
	retention time.Duration
	ageAtZero time.Duration // of the host's clock
	openedAt  time.Duration // its age then

	tables map[ident.PanelID]*Table // open, or closed with records still to write
	parts  []*part                  // its own, oldest first
	next   uint64
	// The stamps of these parts, from earlier runs, are not known until they are counted.
	opaque []*part

	keys keys

	ring    recent.Ring
	readers int    // jobs under way
	unread  []read // that wait for one

	clients
	copies
	counts
	health
	listing
	room
	scrubber
	shelves
	vouching
	writer
	upkeep
}

// Open lists the stored files and reads none before it returns. Indexes that a crash left
// unwritten are rebuilt in the background, or at once when a Get needs them.
// If the disk fails, Err says so until it works again.
func Open(h host.Host, log *wal.Log, box *seal.Box, k Keys, quotaBytes int64, retention time.Duration) *Store {
	s := &Store{
		host: h, disk: log.Disk(), box: box, retention: min(retention, MaxRetention), room: room{quota: quotaBytes, whole: quotaBytes, limit: quotaBytes},
		tables: map[ident.PanelID]*Table{},
	}
	s.logs = pages.Padded{Source: s.disk}
	s.scrubAt = h.Now() + scrubPause
	s.keys = newKeys(k)
	s.pager.store = s
	s.holdings = map[ident.PanelID]*holding{}
	s.mostSections = closedSections
	s.backlog.limit = MaxBacklog
	s.log = log.Join(wal.Owner{Dir: Dir, Take: s.take, Changed: s.review, Overwritten: s.overwritten})
	s.load(s.disk.List(Dir))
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
	var catalogues []*catalogue
	for _, f := range files {
		if n, ok := parseNote(f.Name); ok {
			s.adopt(n)
		} else if Dir+"/"+f.Name == vouchedName {
			s.vouchedUnread = true
			s.resizeVouched(f.Size)
		} else if c, ok := parseCatalogue(f.Name, f.Size); ok {
			catalogues = append(catalogues, c)
			s.next = max(s.next, c.number+1)
		} else if id, k, ok := parsePartID(f.Name); ok {
			// By name, a part's files come together.
			if p == nil || p.partID != id {
				p = s.addPart(id)
				if id.shared() {
					s.opaque = append(s.opaque, p)
				}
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
	s.dropOldEditions()
	for _, p := range s.allParts() {
		p.good = p.size[logKind]
		if p.version < version {
			p.buckets = p.size[indexKind]
		}
		if p.good == 0 {
			s.remove(p)
			continue
		}
		if p.version < version {
			p.census = anonymous(p)
		}
		s.wantIndex(p)
		s.wantCount(p)
	}
	s.starting = len(s.toCount) > 0
	if len(catalogues) > 0 {
		s.openShelves(catalogues)
	} else {
		s.startCounts()
	}
	s.tick()
	s.probe()
	s.askForCommit()
}

func (s *Store) addPart(id partID) *part {
	p := &part{partID: id}
	s.next = max(s.next, id.number+1)
	if id.source != 0 {
		s.addCopies(p)
		return p
	}
	s.parts = append(s.parts, p)
	if !id.shared() {
		s.section(p, id.stamp)
	}
	return p
}

// section returns a stamp's section of a part, which it adds if need be.
func (s *Store) section(p *part, stamp ident.PanelID) *section {
	h := s.hold(stamp)
	list := h.sections(p)
	i, found := slices.BinarySearchFunc(*list, p.number, func(c *section, number uint64) int { return cmp.Compare(c.part.number, number) })
	if !found || (*list)[i].part != p {
		c := &section{part: p, holding: h}
		*list = slices.Insert(*list, i, c)
		p.sections = append(p.sections, c)
	}
	return (*list)[i]
}

// listOf is the list that a part belongs in.
func (s *Store) listOf(p *part) *[]*part {
	if p.source != 0 {
		return &s.sources[p.source].parts
	}
	return &s.parts
}

// allParts is a new list of the store's own parts, and then those of copies.
func (s *Store) allParts() []*part {
	all := slices.Clone(s.parts)
	for i := range s.sources {
		all = append(all, s.sources[i].parts...)
	}
	return all
}

func (s *Store) empty() bool { return len(s.holdings)+len(s.parts) == 0 }
