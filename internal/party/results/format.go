package results

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
)

// Dir is the store's place in a party's data directory.
const Dir = "results"

// kind is one of a part's files.
type kind int

const (
	// A page of details has an entry for each row of one page of the log. Busy clients' are in a file of their own.
	busyKind kind = iota
	detailsKind
	// A large message has a page to itself, in a file that is dropped apart from the details.
	largeKind
	logKind
	indexKind
	kinds
)

var suffixes = [kinds]string{".busy.msg", ".msg", ".big", ".log", ".idx"}

// version is that of the logs which are written. Those of earlier ones have one stamp each, and no handles.
const version = 3

// partID names a part's files. Its number is the store's age when it was begun, in milliseconds.
type partID struct {
	number  uint64
	stamp   ident.PanelID // unless it is shared
	version int
	edition uint64 // how often a release up to 0.8.0 has taken some clients' rows out

	// A part of copies has the party that they came from, and how old they were when it was begun, in milliseconds.
	// A shared edition has how much older the first part is whose remainder it has taken in.
	source ident.Party
	older  uint64
}

// shared reports whether the part may have any number of stamps.
func (id partID) shared() bool { return id.version == version && id.source == 0 }

func (id partID) path(k kind) string {
	form := ""
	switch {
	case id.shared() && id.edition > 0 && id.older > 0:
		return fmt.Sprintf("%s/%012x.v%d-0-%x-%x%s", Dir, id.number, id.version, id.edition, id.older, suffixes[k])
	case id.shared() && id.edition > 0:
		return fmt.Sprintf("%s/%012x.v%d-0-%x%s", Dir, id.number, id.version, id.edition, suffixes[k])
	case id.shared():
		return fmt.Sprintf("%s/%012x.v%d%s", Dir, id.number, id.version, suffixes[k])
	case id.source != 0:
		form = fmt.Sprintf(".v%d-%x-%x", id.version, uint8(id.source), id.older)
		if id.edition > 0 {
			form += fmt.Sprintf("-%x", id.edition)
		}
	case id.version > 1:
		form = fmt.Sprintf(".v%d", id.version)
	}
	return fmt.Sprintf("%s/%012x-%x%s%s", Dir, id.number, id.stamp[:], form, suffixes[k])
}

func parsePartID(file string) (id partID, k kind, ok bool) {
	k = kind(slices.IndexFunc(suffixes[:], func(suffix string) bool { return strings.HasSuffix(file, suffix) }))
	if k < 0 {
		return id, k, false
	}
	name, form, _ := strings.Cut(strings.TrimSuffix(file, suffixes[k]), ".v")
	number, stamp, _ := strings.Cut(name, "-")
	id.number, _ = strconv.ParseUint(number, 16, numberBits)
	raw, _ := hex.DecodeString(stamp)
	copy(id.stamp[:], raw)
	id.version = 1
	if form != "" {
		_, _ = fmt.Sscanf(form, "%d-%x-%x-%x", &id.version, &id.source, &id.older, &id.edition) // a first edition has only the version
	}
	if id.shared() {
		id.edition, id.older = id.older, id.edition
	}
	known := id.version <= version && id.version >= 1 && (id.source == 0 || id.version == version && k >= logKind)
	return id, k, known && id.source <= ident.MaxParties && id.older < 1<<numberBits && id.path(k) == Dir+"/"+file
}

// file gives access to the pages of any of the part's files but its index.
func (id partID) file(box *seal.Box, k kind) pages.File {
	return pages.File{Box: box, Kind: "results v" + strconv.Itoa(id.version), Name: id.path(k)}
}

// layout is that of the log's rows, from version 2 on.
func (id partID) layout() page.Layout {
	if id.version == 2 {
		return page.V2
	}
	return page.V3
}

// open splits a page of signatures into its stamp and the rest.
func (id partID) open(data []byte) (stamp ident.PanelID, rest []byte) {
	if id.version < version {
		return id.stamp, data
	}
	n := copy(stamp[:], data)
	return stamp, data[n:]
}

// key is what the part's index files a name's key under. Names may be the same under several stamps.
func (id *partID) key(stamp *ident.PanelID, name uint64) uint64 {
	if id.version < version {
		return name
	}
	return name ^ binary.BigEndian.Uint64(stamp[:])
}

// dropOldEditions is for a release up to 0.8.0 that crashed, and left an edition beside those that it was made from.
func (s *Store) dropOldEditions() {
	all := s.allParts()
	slices.SortFunc(all, func(a, b *part) int {
		return cmp.Or(compareParts(b, a), cmp.Compare(b.edition, a.edition), cmp.Compare(b.older, a.older))
	})
	var whole, shared *part // the last editions that were kept
	for _, p := range all {
		switch {
		case whole != nil && p.number == whole.number && p.stamp == whole.stamp, shared != nil && p.shared() && p.number+shared.older >= shared.number:
			s.remove(p)
		case p.edition > 0 && p.size[logKind] > 0:
			if whole = p; p.shared() {
				shared = p
			}
		}
	}
}
